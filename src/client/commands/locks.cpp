#include "client/commands/locks.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <future>
#include <set>

#include "client/commands/unsubmitted_edits.h"
#include "client/commands/workspace_lock.h"
#include "client/daemon/workspace_registry.h"
#include "client/location/mount_table.h"
#include "client/location/workspace_id.h"
#include "client/push/unanswered_pushes.h"
#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/virtual/mount_client.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/history/tracking.h"
#include "git/commit.h"
#include "git/object_walk.h"
#include "git/patterns.h"
#include "git/tree_diff.h"
#include "platform/file_status.h"
#include "platform/process.h"
#include "platform/random.h"
#include "util/algorithm.h"
#include "util/retry.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/lock_requests.pb.h"
#include "wire/locks.h"

namespace weir::client {
namespace {

// Enough to get past the unpushed commits on every side of a merge.
constexpr size_t kMaxBaseCount = 1000;
constexpr int kMaxSupersededCount = 40;
constexpr Milliseconds kRelockQueryTimeout{5000};
constexpr Milliseconds kOtherWorkspaceTimeout{5000};
constexpr Milliseconds kOtherWorkspacePollInterval{10};
constexpr std::string_view kGlobCharacters = "*?[";

proto::LockResponse send_message(ObjectFetcher& fetcher, std::string_view endpoint,
                                 const auto& message, Deadline deadline = Deadline::max()) {
  const Bytes body = message.SerializeAsString();
  Bytes buffer;
  proto::LockResponse response;
  fetcher.get_remote().download({.endpoint = std::string(endpoint),
                                 .body = body,
                                 .deadline = deadline,
                                 .is_write = endpoint == wire::kChangeLocksEndpoint},
                                buffer, [&](ByteView bytes) {
                                  response = parse_message<proto::LockResponse>(
                                      bytes, ErrorCode::corruption);
                                });
  return response;
}

std::vector<HeldLock> query_locks(ObjectFetcher& fetcher, const proto::LockQuery& query,
                                  Deadline deadline = Deadline::max()) {
  const proto::LockResponse response =
      send_message(fetcher, wire::kQueryLocksEndpoint, query, deadline);
  std::vector<HeldLock> locks;
  for (const proto::HeldLock& lock : response.locks()) {
    locks.push_back({lock.path(), lock.owner(), lock.owner() == response.caller(),
                     static_cast<int64_t>(lock.unix_time()), lock.scope(), lock.id(),
                     lock.workspace_id()});
  }
  return locks;
}

// Returns HEAD and its ancestors, breadth first.
std::vector<git::ObjectId> list_bases(LocalRepository& repository) {
  std::vector<git::ObjectId> bases;
  if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
    bases.push_back(*head);
  }
  absl::flat_hash_set<git::ObjectId> seen;
  for (size_t index = 0; index < bases.size() && bases.size() < kMaxBaseCount; ++index) {
    // A parent behind a shallow boundary is absent.
    if (const std::optional<git::Object> commit = repository.get_objects().try_read(bases[index])) {
      for (const git::ObjectId& parent :
           git::parse_commit(repository.get_algorithm(), commit->data).parents) {
        if (seen.insert(parent).second) {
          bases.push_back(parent);
        }
      }
    }
  }
  return bases;
}

// `file_id` is that of the Git directory.
uint64_t compute_workspace_id(const std::string& file_id) {
  return compute_checksum(file_id, compute_checksum(get_host_name()));
}

uint64_t get_workspace_id(const LocalRepository& repository) {
  return compute_workspace_id(read_file_id(repository.get_directory().git_dir));
}

// `branch`, or else the upstream of the current branch, or else its own name.
std::string get_server_branch(const LocalRepository& repository,
                              const std::optional<std::string>& branch) {
  if (branch) {
    return branch->starts_with("refs/") ? *branch : std::string(kBranchPrefix) + *branch;
  }
  const std::optional<std::string> current = repository.read_head().branch;
  if (!current) {
    return "";
  }
  return repository.get_config()
      .get_string(fmt::format("branch.{}.merge", current->substr(kBranchPrefix.size())))
      .value_or(*current);
}

uint64_t count_repetitions(ObjectFetcher& fetcher) {
  const RemoteStatistics statistics = fetcher.get_remote_statistics();
  return statistics.retry_count + statistics.hedge_count;
}

// `repetition_count` is the result of count_repetitions() before the command's first request.
proto::LockResponse send_lock_request(ObjectFetcher& fetcher, const proto::LockRequest& request,
                                      uint64_t repetition_count) {
  try {
    return send_message(fetcher, wire::kChangeLocksEndpoint, request);
  } catch (const Error& error) {
    // Only a conflict is logged, which bars the other copies of the request.
    const bool is_final =
        error.get_code() == ErrorCode::conflict || count_repetitions(fetcher) == repetition_count;
    if (is_final && !RetryPolicy::is_transient(error.get_code())) {
      throw;
    }
    throw Error(error.get_code(),
                "{}\nThe request may have taken effect, or can still take effect, until the next "
                "'weir lock' or 'weir unlock' in this workspace gets an answer.",
                error.what());
  }
}

// Numbers the request by the wall clock. A release calls it before it lists the locks, so that it
// is superseded if another command of the workspace is granted a lock in between.
proto::LockRequest begin_lock_request() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  proto::LockRequest request;
  request.set_request_number(std::max<int64_t>(1, now / std::chrono::microseconds(1)));
  return request;
}

// If the wall clock has gone back, or if another copy or another command came first, the server
// names the number to exceed.
proto::LockResponse change_locks(LocalRepository& repository, ObjectFetcher& fetcher,
                                 proto::LockRequest request, const LockOptions& options) {
  request.set_branch(get_server_branch(repository, options.branch));
  request.set_workspace_id(get_workspace_id(repository));
  request.set_command_id(generate_nonce());
  const std::vector<uint64_t> cancelled_nonces = list_unanswered_pushes(repository);
  request.mutable_cancelled_push_nonces()->Assign(cancelled_nonces.begin(), cancelled_nonces.end());
  const uint64_t repetition_count = count_repetitions(fetcher);
  // Without a random delay, parallel commands would supersede each other at every attempt. The
  // delay must be able to exceed the time that all of their requests take on a slow cluster.
  RetrySchedule schedule({.max_attempt_count = kMaxSupersededCount,
                          .first_delay = Milliseconds(5),
                          .max_delay = std::chrono::seconds(20)});
  uint64_t superseding_number = 0;
  do {
    // The number is chosen after the delay, or each command answered meanwhile would supersede it.
    if (superseding_number != 0) {
      request.set_request_number(
          std::max(superseding_number + 1, begin_lock_request().request_number()));
      request.set_keeps_later_locks(true);
    }
    proto::LockResponse response = send_lock_request(fetcher, request, repetition_count);
    if (response.superseding_number() == 0) {
      erase_unanswered_pushes(repository, cancelled_nonces);
      return response;
    }
    superseding_number = response.superseding_number();
  } while (schedule.wait_for_next_attempt());
  throw Error(ErrorCode::overloaded, "other lock commands in this workspace came first {} times",
              kMaxSupersededCount);
}

uint64_t get_max_id(const std::vector<HeldLock>& locks) {
  return locks.empty() ? 0 : std::ranges::max(locks, {}, &HeldLock::id).id;
}

std::vector<std::string> list_paths(const proto::LockResponse& response) {
  std::vector<std::string> paths;
  for (const proto::HeldLock& lock : response.locks()) {
    paths.push_back(lock.path());
  }
  return paths;
}

// The server has changed the locks by now, so an error says so.
void record_lock_change(LocalRepository& repository, std::span<const std::string> paths,
                        bool is_held) {
  const auto throw_failure = [&](ErrorCode code, std::string_view cause) {
    throw Error(
        code,
        "the files were {0}ed on the server, but recording that in the workspace failed, so "
        "lockable files may stay {1}. Run 'weir {0}' on them again. The cause: {2}",
        is_held ? "lock" : "unlock", is_held ? "read-only" : "writable", cause);
  };
  try {
    record_held_locks(repository, paths, is_held);
  } catch (const Error& error) {
    throw_failure(error.get_code(), error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    throw_failure(ErrorCode::io_failure, error.what());
  }
}

// Records the release of the sorted `paths`, and returns those that no other command of the
// user has locked since the release listed the locks up to `max_lock_id`. Such a command
// either records its lock after this one's change, or was granted it before the query.
std::vector<std::string> record_release(LocalRepository& repository, ObjectFetcher& fetcher,
                                        std::vector<std::string> paths, uint64_t max_lock_id,
                                        const std::optional<std::string>& branch) {
  record_lock_change(repository, paths, /*is_held=*/false);
  std::vector<std::string> relocked_paths;
  try {
    for (const HeldLock& lock :
         find_locks(repository, fetcher, paths, branch, get_deadline_after(kRelockQueryTimeout))) {
      if (lock.is_own && lock.id > max_lock_id && std::ranges::binary_search(paths, lock.path)) {
        relocked_paths.push_back(lock.path);
      }
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format(
        "cannot check whether another command has locked the files again: {}", error.what()));
  }
  if (!relocked_paths.empty()) {
    record_lock_change(repository, relocked_paths, /*is_held=*/true);
    fetcher.get_progress().warn("another command has locked these files again:" +
                                format_list(relocked_paths));
    std::erase_if(paths, [&](const std::string& path) {
      return std::ranges::binary_search(relocked_paths, path);
    });
  }
  return paths;
}

// As add_unsubmitted_edits(), in another workspace. It uses no WorkspaceLock, which would wait
// without a timeout and complete an interrupted checkout there.
void add_edits_in_workspace(const Path& work_tree, Progress& progress,
                            const std::set<std::string>& paths, EditDestinations destinations,
                            std::map<std::string, std::string>& locations) {
  const GitDirectory directory = GitDirectory::open(work_tree);
  std::optional<File> lock;
  const auto try_lock = [&] {
    lock = try_lock_workspace(directory);
    return lock.has_value();
  };
  if (!poll_until(try_lock, kOtherWorkspaceTimeout, kOtherWorkspacePollInterval)) {
    progress.warn(
        fmt::format("another weir command is running in the workspace {}; checking it for edits in "
                    "its current state",
                    quote_text(work_tree.string())));
  }
  LocalRepository repository(directory);
  ObjectFetcher fetcher(repository, progress);
  // `server_branch` is from the calling workspace, and may be unknown in this one.
  if (!resolve_server_branch(repository, destinations.server_branch) &&
      std::ranges::none_of(paths, [&](const std::string& path) {
        return destinations.scoped_paths.contains(path);
      })) {
    destinations.server_branch.clear();
  }
  add_unsubmitted_edits(repository, fetcher, paths, destinations, locations);
}

// The id that locks from the workspace at `work_tree` have, or 0 if Git cannot open it. It sends no
// request to a mount at `work_tree`, whose process may be stopped.
uint64_t find_workspace_id(const Path& work_tree, std::span<const VirtualWorkspace> mounted) {
  if (const auto mount = std::ranges::find(mounted, work_tree, &VirtualWorkspace::work_tree);
      mount != mounted.end()) {
    return compute_workspace_id(read_file_id(mount->get_outer_git_directory()));
  }
  try {
    // The registry identifies a submodule or a linked worktree by its file .git instead.
    const bool has_git_file =
        is_regular_file(work_tree / ".git") && !VirtualWorkspace::find_at(work_tree);
    return compute_workspace_id(has_git_file ? read_file_id(GitDirectory::open(work_tree).git_dir)
                                             : read_workspace_id(work_tree));
  } catch (const std::runtime_error&) {
    return 0;
  }
}

// Only the mount can tell which files are edited, so it waits without a timeout.
void wait_for_mount(const Path& work_tree, Progress& progress) {
  auto probe = std::async(std::launch::async, [&] { return is_mount_live(work_tree); });
  if (probe.wait_for(kOtherWorkspaceTimeout) == std::future_status::timeout) {
    progress.warn(
        fmt::format("waiting for the mount at {}, which took a lock and does not answer; "
                    "'weir unlock --force' does not check it for edits",
                    quote_text(work_tree.string())));
  }
  probe.get();
}

// As add_unsubmitted_edits(), in the user's other workspaces on this machine that took `locks`.
std::map<std::string, std::string> find_edits_in_other_workspaces(
    const LocalRepository& repository, Progress& progress, const std::vector<HeldLock>& locks,
    const EditDestinations& destinations) {
  std::map<uint64_t, std::set<std::string>> paths_by_workspace;
  for (const HeldLock& lock : locks) {
    paths_by_workspace[lock.workspace_id].insert(lock.path);
  }
  paths_by_workspace.erase(0);
  paths_by_workspace.erase(get_workspace_id(repository));
  if (paths_by_workspace.empty()) {
    return {};
  }
  const auto report_missing = [&](const Path& work_tree) {
    progress.warn(
        fmt::format("cannot find the workspace that was at {} to check it for edits; if you moved "
                    "it, run 'weir fetch' in it, or its pins expire",
                    quote_text(work_tree.string())));
  };
  // An unlock from elsewhere is the remedy for a damaged workspace, so errors are only warnings.
  std::vector<RegisteredWorkspace> workspaces;
  try {
    workspaces = WorkspaceRegistry::open_workspaces().list_workspaces(report_missing);
  } catch (const std::runtime_error& error) {
    progress.warn(
        fmt::format("cannot check the workspace that took a lock for edits: {}", error.what()));
  }
  std::map<std::string, std::string> locations;
  const std::vector<VirtualWorkspace> mounted = VirtualWorkspace::list_mounted();
  for (const RegisteredWorkspace& workspace : workspaces) {
    const auto entry = paths_by_workspace.find(find_workspace_id(workspace.work_tree, mounted));
    if (entry == paths_by_workspace.end()) {
      continue;
    }
    const std::string name = quote_text(workspace.work_tree.string());
    std::map<std::string, std::string> edits;
    const auto add_locations = [&] {
      add_edits_in_workspace(workspace.work_tree, progress, entry->second, destinations, edits);
    };
    try {
      wait_for_mount(workspace.work_tree, progress);
      if (const auto virtual_workspace = VirtualWorkspace::find_at(workspace.work_tree)) {
        run_while_mounted(*virtual_workspace, add_locations);
      } else {
        add_locations();
      }
    } catch (const std::runtime_error& error) {
      progress.warn(fmt::format("cannot check the workspace {}, which took a lock, for edits: {}",
                                name, error.what()));
    }
    for (const auto& [path, location] : edits) {
      locations.emplace(path, fmt::format("{}, in the workspace {}", location, name));
    }
  }
  return locations;
}

// `locks` may be of several scopes only if `has_all_scopes`.
EditDestinations find_edit_destinations(LocalRepository& repository, ObjectFetcher& fetcher,
                                        const std::vector<HeldLock>& locks,
                                        const LockOptions& options, bool has_all_scopes) {
  EditDestinations destinations{get_server_branch(repository, options.branch)};
  for (const HeldLock& lock : locks) {
    if (!lock.scope.empty()) {
      destinations.scoped_paths.insert(lock.path);
    }
  }
  if (!has_all_scopes) {
    return destinations;
  }
  const auto tip = resolve_server_branch(repository, destinations.server_branch);
  std::map<std::string, std::set<std::string>> paths_by_scope;
  for (const HeldLock& lock : locks) {
    paths_by_scope[lock.scope].insert(lock.path);
  }
  for (auto& [scope, paths] : paths_by_scope) {
    if (resolve_server_branch(repository, scope) == tip) {
      continue;
    }
    // Only the server knows whether `server_branch` has a scope of its own.
    if (!scope.empty() ||
        std::ranges::count(find_locks(repository, fetcher, {*paths.begin()}, options.branch), "",
                           &HeldLock::scope) == 0) {
      destinations.paths_by_other_scope[scope] = std::move(paths);
    }
  }
  return destinations;
}

// Checks the release of `locks`, and returns a line for each that is someone else's. One flag
// forces two things, so a call that needs both is refused: the flag may be meant for only one.
std::vector<std::string> check_release(LocalRepository& repository, ObjectFetcher& fetcher,
                                       const std::vector<HeldLock>& locks,
                                       const LockOptions& options, bool has_all_scopes) {
  std::set<std::string> own_paths;
  std::vector<std::string> foreign_lines;
  for (const HeldLock& lock : locks) {
    if (lock.is_own) {
      own_paths.insert(lock.path);
    } else {
      foreign_lines.push_back(fmt::format("{} ({})", lock.path, lock.owner));
    }
  }
  if (own_paths.empty() || (options.is_forced && foreign_lines.empty())) {
    return foreign_lines;
  }
  const EditDestinations destinations =
      find_edit_destinations(repository, fetcher, locks, options, has_all_scopes);
  std::map<std::string, std::string> locations;
  {
    const WorkspaceLock lock(repository, fetcher, LockPurpose::inspect);
    add_unsubmitted_edits(repository, fetcher, own_paths, destinations, locations);
  }
  locations.merge(
      find_edits_in_other_workspaces(repository, fetcher.get_progress(), locks, destinations));
  std::vector<std::string> edit_lines;
  edit_lines.reserve(locations.size());
  for (const auto& [path, location] : locations) {
    edit_lines.push_back(fmt::format("{} ({})", path, location));
  }
  if (edit_lines.empty()) {
    return foreign_lines;
  }
  if (options.is_forced) {
    throw Error(ErrorCode::conflict,
                "nothing was unlocked: --force would release your locks on unsubmitted edits:{}\n"
                "and also the locks of others:{}\nName each group in a command of its own.",
                format_list(edit_lines), format_list(foreign_lines));
  }
  throw Error(
      ErrorCode::conflict,
      "nothing was unlocked: these files have unsubmitted edits:{}\nPublish them with 'weir "
      "submit --unlock', or discard them. If they have landed, fetch first. --force "
      "unlocks them as they are.",
      format_list(edit_lines));
}

bool is_glob(std::string_view pattern) {
  return pattern.find_first_of(kGlobCharacters) != std::string_view::npos;
}

// The directory of `glob` before its first special character. Empty for the root.
std::string get_literal_directory(const std::string& glob) {
  const size_t slash = glob.rfind('/', glob.find_first_of(kGlobCharacters));
  return glob.substr(0, slash == std::string::npos ? 0 : slash);
}

// Finds files in HEAD, so that those outside a sparse selection count too, and in the index.
class FileFinder {
 public:
  FileFinder(LocalRepository& repository, ObjectFetcher& fetcher)
      : repository_(repository), objects_(repository, fetcher) {
    if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
      tree_ = git::peel_to_tree(objects_, *head);
    }
  }

  bool has_path(const std::string& path) const {
    return get_entry_type(repository_.get_directory().work_tree / path) != FileType::absent ||
           (tree_ && git::find_path(objects_, *tree_, path));
  }

  // A lock below such a directory would name no file of this repository, and so protect nothing.
  void check_directories(std::string_view path) {
    for (std::string_view prefix = get_parent_prefix(path);
         !prefix.empty() && checked_prefixes_.emplace(prefix).second;
         prefix = get_parent_prefix(prefix)) {
      const std::string directory(strip_trailing_slash(prefix));
      const Path disk_path = repository_.get_directory().work_tree / directory;
      const FileType type = get_entry_type(disk_path);
      const auto entry = tree_ ? git::find_path(objects_, *tree_, directory) : std::nullopt;
      const uint32_t mode = entry ? entry->mode : 0;
      if (type == FileType::link || (mode == git::kModeSymlink && type != FileType::directory)) {
        throw Error(
            ErrorCode::invalid_input,
            "nothing was locked: {} is below the symbolic link {}; pass the file's own path",
            quote_text(path), quote_text(directory));
      }
      if (mode == git::kModeGitlink ||
          (mode != git::kModeTree && type == FileType::directory && exists(disk_path / ".git"))) {
        throw Error(ErrorCode::invalid_input,
                    "nothing was locked: {} belongs to the repository at {}; run 'weir lock' there",
                    quote_text(path), quote_text(directory));
      }
    }
  }

  void add_matches(const std::string& glob, std::vector<std::string>& paths) const {
    const std::string directory = get_literal_directory(glob);
    const std::string prefix = directory.empty() ? "" : directory + '/';
    const auto add_if_matching = [&](std::string path) {
      if (git::match_glob(glob, path)) {
        paths.push_back(std::move(path));
      }
    };
    const auto entry = tree_ ? git::find_path(objects_, *tree_, directory) : std::nullopt;
    if (entry && entry->mode == git::kModeTree) {
      const auto max_depth = std::ranges::count(glob.substr(prefix.size()), '/');
      git::diff_trees(objects_, git::ObjectId(repository_.get_algorithm()), entry->id,
                      [&](const git::TreeChange& change) {
                        if (!change.is_tree()) {
                          add_if_matching(prefix + std::string(change.path));
                        }
                        return glob.find("**") != std::string::npos ||
                               std::ranges::count(change.path, '/') < max_depth;
                      });
    }
    const Bytes staged =
        run_git(repository_.get_directory(),
                {{"diff", "--cached", "--name-only", "--no-renames", "--diff-filter=A", "-z"}});
    for (const absl::string_view path : absl::StrSplit(staged, '\0', absl::SkipEmpty())) {
      add_if_matching(std::string(path));
    }
  }

 private:
  LocalRepository& repository_;
  FetchingReader objects_;
  std::optional<git::ObjectId> tree_;
  std::set<std::string> checked_prefixes_;
};

}  // namespace

std::vector<std::string> expand_lock_patterns(LocalRepository& repository, ObjectFetcher& fetcher,
                                              const std::vector<std::string>& patterns,
                                              bool allows_new_files) {
  FileFinder finder(repository, fetcher);
  std::vector<std::string> paths;
  std::vector<std::string> unmatched;
  for (const std::string& pattern : patterns) {
    finder.check_directories(pattern);
    const size_t previous_count = paths.size();
    if ((allows_new_files && !is_glob(pattern)) || finder.has_path(pattern)) {
      paths.push_back(pattern);
    } else if (is_glob(pattern)) {
      finder.add_matches(pattern, paths);
    }
    if (paths.size() > previous_count) {
      continue;
    }
    // A name may contain brackets, but Windows allows neither '*' nor '?'.
    const bool is_new = allows_new_files && pattern.find_first_of("*?") == std::string::npos;
    (is_new ? paths : unmatched).push_back(pattern);
  }
  if (!unmatched.empty()) {
    throw Error(
        ErrorCode::not_found,
        "nothing was locked. These match no file; use --new to reserve a new file's name:{}",
        format_list(unmatched));
  }
  sort_and_deduplicate(paths);
  return paths;
}

void lock_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                const std::vector<std::string>& paths, const LockOptions& options) {
  fetcher.get_remote().verify_entry_history();
  // An unlock in another workspace finds this one in the registry.
  if (const Path& work_tree = repository.get_directory().work_tree; !work_tree.empty()) {
    WorkspaceRegistry::open_workspaces().add_workspace(work_tree);
  }
  proto::LockRequest request = begin_lock_request();
  request.mutable_acquired_paths()->Assign(paths.begin(), paths.end());
  request.set_is_forced(options.is_forced);
  if (const auto branch = repository.read_head().branch; branch && !options.branch) {
    request.set_local_branch(*branch);
  }
  for (const git::ObjectId& base : list_bases(repository)) {
    request.add_bases(Bytes(base.get_bytes()));
  }
  const proto::LockResponse response =
      change_locks(repository, fetcher, std::move(request), options);
  std::vector<std::string> lines;
  for (const proto::HeldLock& lock : response.locks()) {
    lines.push_back(
        fmt::format("{} is locked by {}{}", lock.path(), lock.owner(),
                    lock.owner() == response.caller() ? " (you, in another workspace)" : ""));
  }
  if (!lines.empty()) {
    throw Error(ErrorCode::conflict, "nothing was locked:{}{}", format_list(lines),
                response.kept_lock_count() == 0
                    ? ""
                    : '\n' + wire::describe_kept_locks(response.kept_lock_count()));
  }
  record_lock_change(repository, paths, /*is_held=*/true);
}

std::vector<std::string> unlock_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                      const std::vector<std::string>& patterns,
                                      const LockOptions& options) {
  fetcher.get_remote().verify_entry_history();
  std::set<std::string> paths;
  for (const std::string& pattern : patterns) {
    bool has_match = false;
    if (is_glob(pattern)) {
      proto::LockQuery query;
      query.add_paths(get_literal_directory(pattern));
      query.set_is_own_only(!options.is_forced);
      query.set_branch(get_server_branch(repository, options.branch));
      const std::vector<HeldLock> locks = query_locks(fetcher, query);
      const bool is_literal = std::ranges::count(locks, pattern, &HeldLock::path) > 0;
      for (const HeldLock& lock : locks) {
        if (!is_literal && git::match_glob(pattern, lock.path)) {
          paths.insert(lock.path);
          has_match = true;
        }
      }
    }
    if (!has_match) {
      paths.insert(pattern);
    }
  }
  std::vector<std::string> all_paths(paths.begin(), paths.end());
  proto::LockRequest request = begin_lock_request();
  std::vector<HeldLock> locks = find_locks(repository, fetcher, all_paths, options.branch);
  std::erase_if(locks, [&](const HeldLock& lock) { return !paths.contains(lock.path); });
  const std::vector<std::string> foreign_lines =
      check_release(repository, fetcher, locks, options, /*has_all_scopes=*/false);
  request.mutable_released_paths()->Assign(paths.begin(), paths.end());
  request.set_is_forced(options.is_forced && !foreign_lines.empty());
  request.set_max_lock_id(get_max_id(locks));
  for (const std::string& path : list_paths(change_locks(repository, fetcher, request, options))) {
    paths.erase(path);
  }
  if (request.is_forced()) {
    fetcher.get_progress().warn("released the locks of others:" + format_list(foreign_lines));
  }
  // After a retry, an attempt whose answer was lost may have released them.
  const bool is_repeated = count_repetitions(fetcher) > 0;
  all_paths = record_release(repository, fetcher, std::move(all_paths), request.max_lock_id(),
                             options.branch);
  if (!paths.empty() && !is_repeated) {
    throw Error(ErrorCode::not_found, "these paths were not locked:{}",
                format_list(std::vector(paths.begin(), paths.end())));
  }
  return all_paths;
}

std::vector<std::string> unlock_all_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                          const LockOptions& options) {
  fetcher.get_remote().verify_entry_history();
  proto::LockRequest request = begin_lock_request();
  const std::vector<HeldLock> locks = list_locks(fetcher, "", /*is_own_only=*/true);
  check_release(repository, fetcher, locks, options, /*has_all_scopes=*/true);
  request.set_max_lock_id(get_max_id(locks));
  request.set_releases_all(true);
  std::vector<std::string> paths = list_paths(change_locks(repository, fetcher, request, {}));
  // A copy whose response was lost may have released these.
  std::ranges::transform(locks, std::back_inserter(paths), &HeldLock::path);
  sort_and_deduplicate(paths);
  return record_release(repository, fetcher, std::move(paths), request.max_lock_id(), {});
}

std::vector<HeldLock> list_locks(ObjectFetcher& fetcher, const std::string& path,
                                 bool is_own_only) {
  proto::LockQuery query;
  query.add_paths(path);
  query.set_is_own_only(is_own_only);
  std::vector<HeldLock> locks = query_locks(fetcher, query);
  if (locks.empty() && is_glob(path)) {
    query.set_paths(0, get_literal_directory(path));
    locks = query_locks(fetcher, query);
    std::erase_if(locks, [&](const HeldLock& lock) { return !git::match_glob(path, lock.path); });
  }
  return locks;
}

std::vector<HeldLock> find_locks(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<std::string>& paths,
                                 const std::optional<std::string>& branch, Deadline deadline) {
  if (paths.empty()) {
    return {};
  }
  proto::LockQuery query;
  const size_t count = std::min(paths.size(), wire::kMaxPathsPerLockRequest);
  query.mutable_paths()->Assign(paths.begin(), paths.begin() + static_cast<ptrdiff_t>(count));
  query.set_branch(get_server_branch(repository, branch));
  return query_locks(fetcher, query, deadline);
}

}  // namespace weir::client
