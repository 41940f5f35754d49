// A simulated build agent: it makes a real client's requests in process and hashes every object,
// but stores nothing. The source repository stands in for its local objects.

#pragma once

#include "bench/engine/loads/storm/slice_log.h"
#include "bench/engine/loads/storm/storm.h"
#include "bench/engine/target/source_repository.h"
#include "client/fetch/blob_fetch.h"
#include "wire/bundles.h"

namespace weir::bench {

inline const std::string kStormBranch = "storm";
inline const std::string kStormRef = "refs/heads/" + kStormBranch;

// What all agents of one storm share.
struct Scenario {
  const SourceRepository& source;
  const Deployment& deployment;
  const StormOptions& options;
  SliceLog& slices;
  bool uses_native_protocol = true;  // Otherwise the agents make stock Git's requests.
  git::ObjectId old_tip;             // The branch before the storm.
  git::ObjectId target;
};

struct Assignment {
  std::string url;
  git::ObjectId base;
  git::SparseProfile profile;
};

class Agent {
 public:
  // Lists the blobs that the agent will need. `scenario` must outlive the agent.
  Agent(const Scenario& scenario, const Assignment& assignment);

  // Shares the list of blobs of `other`.
  Agent(const Agent& other, std::string url) : Agent(other) { url_ = std::move(url); }

  // Fetches the branch and the changed blobs. Throws corruption if an answer is wrong. The slices
  // of the history are only added to the scenario's log.
  void sync_to_target() const;

 private:
  struct SyncResult {
    git::ObjectId tip;
    uint64_t blob_count = 0;
  };

  SyncResult sync_with_native_protocol() const;
  SyncResult sync_with_git_protocol() const;
  void fetch_history(client::Remote& remote) const;
  void fetch_slices(client::Remote& remote, const wire::HistoryPlan& plan) const;
  void fetch_trees(client::FetchContext& context, const wire::BundlePlan& plan) const;

  const Scenario& scenario_;
  std::string url_;
  std::vector<git::ObjectId> haves_;
  std::shared_ptr<const client::BlobRequest> request_;
};

}  // namespace weir::bench
