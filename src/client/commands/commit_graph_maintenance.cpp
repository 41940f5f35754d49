#include "client/commands/commit_graph_maintenance.h"

#include <algorithm>
#include <array>

#include "client/store/commit_graph_reader.h"
#include "client/store/git_command.h"
#include "client/store/staged_file.h"
#include "client/workspace/attributes/control_files.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

// Without filters, Git takes less than 0.1 s for the log of a path in a shorter history.
constexpr uint64_t kMinFilteredCommitCount = 10'000;
// Git writes the whole graph after each batch, which adds about 40 s at 2 million commits.
constexpr int64_t kDefaultBatchCommitCount = 250'000;
// `git commit-graph write` holds its locks for seconds.
constexpr std::chrono::hours kMaxGitLockAge{1};

bool uses_commit_graph(const LocalRepository& repository) {
  return !repository.is_shallow() && repository.get_config().get_bool("core.commitGraph") != false;
}

int64_t get_batch_commit_count(const Config& config) {
  if (config.get_bool("commitGraph.changedPaths") == false ||
      config.get_bool("commitGraph.readChangedPaths") == false ||
      config.get_integer("commitGraph.changedPathsVersion") == 0) {
    return 0;
  }
  const int64_t count = config.get_integer("commitGraph.maxNewFilters").value_or(-1);
  return count < 0 ? kDefaultBatchCommitCount : count;
}

// All versions, as of 2.56: Git leaves the changes of a submodule with ignore=all out of a filter,
// and `git log -- SUBMODULE` then omits those commits.
bool has_ignored_submodule(const LocalRepository& repository) {
  check_control_files_above(repository.get_directory().work_tree, "", SpecialFileAction::refuse);
  constexpr std::array kSources = {"--includes", "--file=.gitmodules", "--blob=HEAD:.gitmodules"};
  return std::ranges::any_of(kSources, [&](const char* source) {
    return try_run_git(repository.get_directory(),
                       {{"config", source, "--get-regexp", R"(^submodule\..*\.ignore$)", "^all$"}})
               .exit_code == 0;
  });
}

void write_commit_graph(const LocalRepository& repository, std::vector<std::string> options,
                        ByteView input = {}) {
  const Path directory = repository.get_directory().get_objects_directory() / "info";
  for (const char* name : {"commit-graph.lock", "commit-graphs/commit-graph-chain.lock"}) {
    std::error_code absent;
    if (last_write_time(directory / name, absent) <
        std::chrono::file_clock::now() - kMaxGitLockAge) {
      remove_file(directory / name);
    }
  }
  options.insert(options.begin(), {"commit-graph", "write", "--no-progress"});
  // Git would otherwise read a .gitmodules that has_ignored_submodule() does not.
  run_git(repository.get_directory(),
          {std::move(options), input, {"GIT_INDEX_FILE=" + (directory / "absent-index").string()}});
}

std::optional<CommitGraphSummary> find_graph_summary(const LocalRepository& repository) {
  return summarize_commit_graph(repository.get_directory().get_objects_directory());
}

}  // namespace

File open_commit_graph_lock(const GitDirectory& directory) {
  create_directories_durably(directory.get_weir_directory());
  return File::open(directory.get_weir_directory() / "commit-graph-runs",
                    OpenMode::read_write_or_create);
}

// Git adds a layer, with filters if the graph has them, and merges layers of similar size.
void extend_commit_graph(const LocalRepository& repository, std::span<const git::ObjectId> tips) {
  const File lock = open_commit_graph_lock(repository.get_directory());
  const std::optional<CommitGraphSummary> graph = find_graph_summary(repository);
  if (!graph || !uses_commit_graph(repository) || !lock.try_lock()) {
    return;
  }
  if (graph->filtered_fraction > 0 && has_ignored_submodule(repository)) {
    write_commit_graph(repository, {"--reachable", "--no-changed-paths"});
    return;
  }
  std::string input;
  for (const git::ObjectId& id : tips) {
    input += id.to_hex() + '\n';
  }
  write_commit_graph(repository, {"--split", "--stdin-commits"}, input);
}

bool lacks_path_filters(const LocalRepository& repository) {
  const std::optional<CommitGraphSummary> graph = find_graph_summary(repository);
  return graph && graph->commit_count >= kMinFilteredCommitCount && graph->filtered_fraction < 1 &&
         uses_commit_graph(repository) && repository.has_all_trees() &&
         get_batch_commit_count(repository.get_config()) > 0;
}

// The bound on the batches ends the loop where Git writes no graph, as with replace refs.
void write_path_filters(const LocalRepository& repository) {
  const int64_t batch_size = get_batch_commit_count(repository.get_config());
  const uint64_t commit_count =
      find_graph_summary(repository).value_or(CommitGraphSummary()).commit_count;
  for (uint64_t count = 0; count < commit_count + batch_size && lacks_path_filters(repository) &&
                           !has_ignored_submodule(repository);
       count += batch_size) {
    write_commit_graph(repository, {"--reachable", "--changed-paths",
                                    fmt::format("--max-new-filters={}", batch_size)});
  }
}

}  // namespace weir::client
