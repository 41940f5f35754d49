#include "client/commands/unlock_check.h"

#include <future>

#include "client/commands/unsubmitted_edits.h"
#include "client/commands/workspace_lock.h"
#include "client/daemon/workspace_registry.h"
#include "client/location/mount_table.h"
#include "client/location/workspace_id.h"
#include "client/store/paths.h"
#include "client/virtual/mount_client.h"
#include "platform/file_status.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr Milliseconds kOtherWorkspaceTimeout{5000};
constexpr Milliseconds kOtherWorkspacePollInterval{10};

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

}  // namespace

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
      "submit -m TEXT', or discard them with 'weir revert'. If they have landed, fetch first. "
      "--force "
      "unlocks them as they are.",
      format_list(edit_lines));
}

}  // namespace weir::client
