// Agents that run a real program in a real workspace.

#include "bench/clients/working_tree_check.h"
#include "bench/storm/agent.h"

namespace weir::bench {
namespace {

namespace fs = std::filesystem;

const std::string kTemplateName = "git-template";

// Packs are immutable, so hundreds of workspaces can share the history through hard links.
void copy_git_template(const Path& source, const Path& destination) {
  fs::create_directories(destination / ".git");
  for (const fs::directory_entry& entry : fs::directory_iterator(source / ".git")) {
    const Path name = entry.path().filename();
    const auto link_option =
        name == "objects" ? fs::copy_options::create_hard_links : fs::copy_options::none;
    fs::copy(entry.path(), destination / ".git" / name, fs::copy_options::recursive | link_option);
  }
}

class WorkspaceAgent final : public Agent {
 public:
  WorkspaceAgent(const Scenario& scenario, Assignment assignment)
      : scenario_(scenario),
        programs_(scenario.programs),
        assignment_(std::move(assignment)),
        directory_(scenario.work_directory / assignment_.name) {}

  void prepare_base() override {
    const std::string base = assignment_.base.to_hex();
    if (assignment_.kind == ClientKind::weir) {
      run_program(make_weir_clone_command(programs_, assignment_.url, assignment_.name,
                                          assignment_.profile, {"--revision", base}),
                  scenario_.work_directory);
      return;
    }
    copy_git_template(scenario_.work_directory / kTemplateName, directory_);
    run_program({programs_.git, "remote", "set-url", "origin", assignment_.url}, directory_);
    for (const Arguments& command :
         make_git_checkout_commands(programs_, directory_, assignment_.profile, base)) {
      run_program(command);
    }
  }

  void sync_to_target() override {
    const std::string target = scenario_.target.to_hex();
    if (assignment_.kind == ClientKind::weir) {
      run_program({programs_.weir, "sync", target}, directory_);
      return;
    }
    run_program({programs_.git, "fetch", "--quiet"}, directory_);
    run_program({programs_.git, "checkout", "--quiet", target}, directory_);
  }

  void verify_result() override {
    verify_working_tree(programs_, directory_, scenario_.target, scenario_.target_files,
                        assignment_.profile.profile);
    fs::remove_all(directory_);
  }

 private:
  const Scenario& scenario_;
  const Programs& programs_;
  const Assignment assignment_;
  const Path directory_;
};

}  // namespace

void create_git_template(const Scenario& scenario, const std::string& url) {
  const Arguments options{"--filter=blob:none", "--single-branch", "--no-tags",
                          "--branch=" + kStormBranch};
  run_program(
      make_git_clone_command(scenario.programs, url, kTemplateName, scenario.agent_count, options),
      scenario.work_directory);
}

std::unique_ptr<Agent> create_workspace_agent(const Scenario& scenario, Assignment assignment) {
  return std::make_unique<WorkspaceAgent>(scenario, std::move(assignment));
}

}  // namespace weir::bench
