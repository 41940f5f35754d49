#include "client/commands/maintenance.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <thread>

#include "client/auth/token_variable.h"
#include "client/commands/commit_graph_maintenance.h"
#include "client/commands/evict.h"
#include "client/commands/hydration_marks.h"
#include "client/commands/unused_trees.h"
#include "client/fetch/remote_nodes.h"
#include "client/host_store/host_store.h"
#include "client/promises/survey.h"
#include "client/store/promisor_objects.h"
#include "client/store/staged_file.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/history/tracking.h"
#include "git/filter.h"
#include "platform/capabilities.h"
#include "platform/child_process.h"
#include "platform/pinned_directory.h"
#include "platform/process.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kStateHeader = "weir-maintenance 1";
// About 200 commits with their trees. Git parses that many in a millisecond.
constexpr uint64_t kMinHistoryGrowthBytes = kMebibyte;
constexpr uint64_t kMinBlobGrowthBytes = 16 * kMebibyte;
// After a computation of changed-path filters that has failed or was killed.
constexpr std::chrono::hours kPathFilterRetryInterval{1};
// A job's container may end with its last command, and kill every detached process.
constexpr uint64_t kMaxUnfinishedRunCount = 2;
// A script may delete the workspace right after its last command. A new file would make that fail.
constexpr std::chrono::seconds kStartDelay{5};

struct PackSizes {
  uint64_t history_bytes = 0;
  uint64_t blob_bytes = 0;  // Includes the history where trees are evicted with the small blobs.

  bool operator==(const PackSizes&) const = default;
};

// A large blob has a pack to itself, and its own eviction.
PackSizes measure_packs(const ObjectStore& objects, bool evicts_trees) {
  PackSizes sizes;
  for (const PackPointer& pack : objects.get_packs()) {
    const PackKind kind = classify_pack(*pack);
    sizes.history_bytes += kind == PackKind::history ? pack->get_data().size() : 0;
    sizes.blob_bytes += kind == PackKind::small_blobs ? pack->get_data().size() : 0;
  }
  sizes.blob_bytes += evicts_trees ? sizes.history_bytes : 0;
  return sizes;
}

Path get_state_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "maintenance";
}

Path get_large_blob_stamp_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "last-eviction";
}

// The sizes after each task's last run. Returns nullopt for an absent or damaged file.
std::optional<PackSizes> read_state(const GitDirectory& directory) {
  const Bytes text = read_file_if_exists(get_state_path(directory)).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  if (lines.size() != 3 || lines[0] != kStateHeader) {
    return std::nullopt;
  }
  return PackSizes{parse_unsigned(lines[1]).value_or(0), parse_unsigned(lines[2]).value_or(0)};
}

void write_state(const GitDirectory& directory, const PackSizes& sizes) {
  StagedFile staged(directory.get_weir_directory() / "locks");
  staged.get_file().write(
      fmt::format("{}\n{}\n{}\n", kStateHeader, sizes.history_bytes, sizes.blob_bytes));
  staged.rename_to(get_state_path(directory));
}

// The commits from the remote that the workspace follows.
std::vector<git::ObjectId> list_followed_tips(LocalRepository& repository) {
  const Head head = repository.read_head();
  const std::string default_branch =
      fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name());
  const PromisorObjects promisor_objects(repository.get_objects());
  std::vector<git::ObjectId> tips;
  for (const std::optional<git::ObjectId>& id :
       {head.commit, head.branch ? resolve_upstream(repository, *head.branch) : std::nullopt,
        repository.get_refs().resolve(default_branch)}) {
    if (id && promisor_objects.contains(*id)) {
      tips.push_back(*id);
    }
  }
  return tips;
}

// A pack may be a hard link to an old file, but its .promisor file is the workspace's own. One
// without that file may have been pushed.
bool has_new_large_blob(LocalRepository& repository) {
  std::error_code absent;
  const auto stamp_time =
      last_write_time(get_large_blob_stamp_path(repository.get_directory()), absent);
  return std::ranges::any_of(repository.get_objects().get_packs(), [&](const PackPointer& pack) {
    const Path marker = Path(pack->get_path()).replace_extension(".promisor");
    return find_sole_large_blob(*pack) &&
           (!pack->is_promisor() || last_write_time(marker, absent) >= stamp_time);
  });
}

struct DueTasks {
  bool evicts_large_blobs = false;
  bool evicts_small_blobs = false;
  bool bounds_host_store = false;
  bool extends_graph = false;

  bool operator==(const DueTasks&) const = default;
};

class Maintenance {
 public:
  Maintenance(LocalRepository& repository, ObjectFetcher& fetcher)
      : repository_(repository), fetcher_(fetcher) {}

  DueTasks find_due_tasks() {
    HostStore* host_store = fetcher_.get_context().host_store.get();
    DueTasks tasks{.evicts_large_blobs = size_limit_ && has_new_large_blob(repository_),
                   .bounds_host_store =
                       host_store != nullptr && host_store->get_directory().is_eviction_due()};
    if (repository_.get_config().get_bool("maintenance.auto") == false) {
      return tasks;
    }
    sizes_ = measure_packs(repository_.get_objects(), evicts_trees_);
    const std::optional<PackSizes> old_state = read_state(directory_);
    state_ = old_state.value_or(sizes_);
    // Merges and evictions shrink the packs.
    state_.history_bytes = std::min(state_.history_bytes, sizes_.history_bytes);
    state_.blob_bytes = std::min(state_.blob_bytes, sizes_.blob_bytes);
    if (state_ != old_state) {
      write_state(directory_, state_);
    }
    tasks.extends_graph = sizes_.history_bytes >= state_.history_bytes + kMinHistoryGrowthBytes;
    // An eviction copies the remaining blobs, so it runs only once `blob_bytes` has doubled.
    tasks.evicts_small_blobs =
        size_limit_ && !has_hydrated_small_blobs(directory_) &&
        sizes_.blob_bytes >= state_.blob_bytes + std::max(state_.blob_bytes, kMinBlobGrowthBytes);
    return tasks;
  }

  // A task that fails counts as done, or every sync would repeat it.
  void run_tasks(const DueTasks& tasks, bool holds_workspace_lock) {
    const EvictOptions options{.min_blob_bytes = size_limit_.value_or(0),
                               .is_automatic = true,
                               .holds_workspace_lock = holds_workspace_lock};
    if (tasks.evicts_large_blobs) {
      run_task("evict replaced files", [&] { evict_large_blobs(options); });
    }
    if (tasks.evicts_small_blobs) {
      run_task("evict replaced files", [&] { evict_small_blobs(options); });
      state_.blob_bytes = measure_packs(repository_.get_objects(), evicts_trees_).blob_bytes;
      write_state(directory_, state_);
    }
    if (tasks.bounds_host_store) {
      fetcher_.get_context().host_store->get_directory().evict_if_due();
    }
    if (tasks.extends_graph) {
      run_task("extend the commit-graph",
               [&] { extend_commit_graph(repository_, list_followed_tips(repository_)); });
      state_.history_bytes = sizes_.history_bytes;
      write_state(directory_, state_);
    }
  }

 private:
  void run_task(std::string_view action, absl::FunctionRef<void()> task) {
    try {
      task();
    } catch (const Error& error) {
      fetcher_.get_progress().warn(fmt::format("cannot {}: {}", action, error.what()));
    }
  }

  // In a virtual workspace, this also evicts the large blobs of checked-out files.
  void evict_large_blobs(EvictOptions options) {
    const Path stamp = get_large_blob_stamp_path(directory_);
    StagedFile(stamp.parent_path()).rename_to(stamp);
    options.includes_checked_out = is_virtual_workspace(directory_);
    options.is_only_large_blobs = true;
    const bool has_local_blob =
        std::ranges::any_of(repository_.get_objects().get_packs(), [](const PackPointer& pack) {
          return !pack->is_promisor() && find_sole_large_blob(*pack);
        });
    evict_blobs(repository_, fetcher_,
                has_local_blob ? list_remote_tips(repository_) : std::vector<git::ObjectId>(),
                options);
  }

  void evict_small_blobs(EvictOptions options) {
    options.includes_trees = evicts_trees_;
    for (const LocalRef& branch : repository_.get_refs().list(kBranchPrefix)) {
      options.kept_commits.push_back(branch.id);
    }
    evict_blobs(repository_, fetcher_, list_followed_tips(repository_), options);
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const GitDirectory& directory_ = repository_.get_directory();
  const bool evicts_trees_ = can_evict_trees(repository_);
  const std::optional<uint64_t> size_limit_ =
      evicts_trees_ ? 0 : repository_.parse_filter().blob_size_limit;
  PackSizes sizes_;
  PackSizes state_;
};

bool should_detach(const Config& config) {
  return get_system_capabilities().has_background_processes &&
         config.get_bool("maintenance.autoDetach")
             .value_or(config.get_bool("gc.autoDetach").value_or(true));
}

// The process inherits the lock of `runs` as its standard input, and holds the Git directory as its
// current one. So it never acts on another workspace that takes the path.
void start_detached_process(const LocalRepository& repository, const File& runs,
                            const char* command) {
  const GitDirectory& directory = repository.get_directory();
  directory.check_not_moved();
  const File log = File::open(directory.get_weir_directory() / "maintenance.log", OpenMode::append);
  log.truncate(0);
  runs.truncate(runs.get_size() + 1);
  const std::string token_binding =
      format_token_binding(list_token_origins(directory, repository.get_config()));
  ChildProcess({.arguments = {get_weir_program_path(), command},
                .added_environment = {"GIT_TERMINAL_PROMPT=0", "GIT_DIR", "GIT_WORK_TREE",
                                      "GIT_COMMON_DIR", "GIT_INDEX_FILE", token_binding},
                .directory = directory.git_dir,
                .input_descriptor = runs.get_descriptor(),
                .output_descriptor = log.get_descriptor(),
                .error_descriptor = log.get_descriptor()})
      .wait_for_exit();
}

// The part of a process of start_detached_process().
void run_detached(absl::FunctionRef<void(LocalRepository&)> task) {
  continue_in_background();
  std::this_thread::sleep_for(kStartDelay);
  const PinnedDirectory git_directory(".");
  GitDirectory directory = GitDirectory::open_without_work_tree(git_directory.get_path());
  const bool is_linked_worktree = directory.common_dir != directory.git_dir;
  const PinnedDirectory common_directory(is_linked_worktree ? directory.common_dir : ".");
  directory.git_dir = git_directory.get_path();
  directory.common_dir = is_linked_worktree ? common_directory.get_path() : directory.git_dir;
  LocalRepository repository(directory);
  task(repository);
}

}  // namespace

void run_due_maintenance(LocalRepository& repository, ObjectFetcher& fetcher) {
  start_due_path_filters(repository, fetcher.get_progress());
  try {
    Maintenance maintenance(repository, fetcher);
    const DueTasks tasks = maintenance.find_due_tasks();
    if (tasks == DueTasks()) {
      return;
    }
    const GitDirectory& directory = repository.get_directory();
    create_directories_durably(directory.get_weir_directory());
    // Its size is the number of detached processes since the last one that has finished.
    const File runs = File::open(directory.get_weir_directory() / "maintenance-runs",
                                 OpenMode::read_write_or_create);
    if (!runs.try_lock()) {
      return;
    }
    if (should_detach(repository.get_config()) && runs.get_size() < kMaxUnfinishedRunCount) {
      start_detached_process(repository, runs, kMaintenanceCommand);
    } else {
      maintenance.run_tasks(tasks, /*holds_workspace_lock=*/true);
      runs.truncate(0);
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format("maintenance failed: {}", error.what()));
  }
}

void run_detached_maintenance(Progress& progress) {
  run_detached([&](LocalRepository& repository) {
    ObjectFetcher fetcher(repository, progress);
    fetcher.disable_node_file_updates();
    Maintenance maintenance(repository, fetcher);
    maintenance.run_tasks(maintenance.find_due_tasks(), /*holds_workspace_lock=*/false);
  });
  open_standard_input().truncate(0);
}

void start_due_path_filters(const LocalRepository& repository, Progress& progress) {
  try {
    const Config& config = repository.get_config();
    if (config.get_bool("maintenance.auto") == false || !should_detach(config) ||
        !lacks_path_filters(repository)) {
      return;
    }
    const File runs = open_commit_graph_lock(repository.get_directory());
    std::error_code removed;
    const auto age = std::chrono::file_clock::now() - last_write_time(runs.get_path(), removed);
    if ((runs.get_size() == 0 || std::chrono::abs(age) > kPathFilterRetryInterval) &&
        runs.try_lock()) {
      start_detached_process(repository, runs, kPathFilterCommand);
    }
  } catch (const Error& error) {
    progress.warn(fmt::format("cannot compute changed-path filters: {}", error.what()));
  }
}

void write_detached_path_filters() {
  run_detached(write_path_filters);
}

}  // namespace weir::client
