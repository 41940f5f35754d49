#pragma once

#include <memory>

#include "bench/clients/programs.h"
#include "bench/target/deployment.h"
#include "bench/target/source_repository.h"

namespace weir::bench {

inline const std::string kStormBranch = "storm";
inline const std::string kStormRef = "refs/heads/" + kStormBranch;

// What all agents of one storm share.
struct Scenario {
  const SourceRepository& source;
  const Deployment& deployment;
  Programs programs;
  Path work_directory;
  size_t agent_count = 0;
  git::ObjectId old_tip;  // The branch before the storm.
  git::ObjectId target;
  std::vector<ListedFile> target_files;
};

struct Assignment {
  ClientKind kind = ClientKind::weir;
  std::string name;  // Of the workspace's directory.
  std::string url;
  git::ObjectId base;
  NamedProfile profile;
};

// One build agent. Its methods are called once each, in order, and throw on failure.
class Agent {
 public:
  virtual ~Agent() = default;

  // Brings the agent to its base commit.
  virtual void prepare_base() = 0;
  // The timed step: fetches the branch and moves to the target.
  virtual void sync_to_target() = 0;
  virtual void verify_result() = 0;
};

// Makes the clone that the workspaces of stock Git start from. Call it before they are prepared.
void create_git_template(const Scenario& scenario, const std::string& url);

// `scenario` must outlive the agent.
std::unique_ptr<Agent> create_workspace_agent(const Scenario& scenario, Assignment assignment);
std::unique_ptr<Agent> create_light_agent(const Scenario& scenario, Assignment assignment);

}  // namespace weir::bench
