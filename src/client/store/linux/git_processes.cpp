#include "client/store/git_processes.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/linux/git_workarounds.h"
#include "client/store/linux/lock_holders.h"
#include "client/store/local_repository.h"
#include "platform/file_system.h"
#include "platform/linux/process_info.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The Git directories that the process names in its arguments or in GIT_DIR.
std::vector<Path> list_named_git_directories(pid_t pid, const Path& current_directory) {
  const std::string name = std::to_string(pid);
  const std::vector<std::string> words =
      absl::StrSplit(read_process_file(name, "cmdline") + read_process_file(name, "environ"), '\0');
  std::vector<Path> paths;
  for (size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    if (word == "--git-dir" && index + 1 < words.size()) {
      paths.push_back(current_directory / words[index + 1]);
    } else if (word.starts_with("--git-dir=") || word.starts_with("GIT_DIR=")) {
      paths.push_back(current_directory / word.substr(word.find('=') + 1));
    }
  }
  return paths;
}

Path read_current_directory(pid_t pid) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", pid), error);
}

// The Git processes of this user that may hold `lock_path`, and that run in a worktree of
// `directory` or name one. Git closes a lock file that it holds, so its descriptors prove nothing.
std::vector<pid_t> list_git_processes(const GitDirectory& directory, const Path& lock_path) {
  std::error_code error;
  std::vector<std::string> roots = {weakly_canonical(directory.work_tree, error),
                                    weakly_canonical(directory.common_dir, error)};
  for (const Path& git_dir : list_worktree_directories(directory)) {
    if (const std::optional<Bytes> link = read_file_if_exists(git_dir / "gitdir")) {
      roots.push_back(weakly_canonical((git_dir / *link).parent_path(), error));
    }
  }
  std::vector<pid_t> pids;
  std::ranges::copy_if(list_process_ids(), std::back_inserter(pids), [&](pid_t pid) {
    if (!may_hold_lock(pid, lock_path.filename().string())) {
      return false;
    }
    const Path current_directory = read_current_directory(pid);
    std::vector<Path> paths = list_named_git_directories(pid, current_directory);
    paths.push_back(current_directory);
    return std::ranges::any_of(paths, [&](const Path& path) {
      return std::ranges::any_of(roots, [&](const std::string& root) {
        return (path.lexically_normal().string() + '/').starts_with(root + '/');
      });
    });
  });
  return pids;
}

// Whether the `git commit` process `pid` may use the Git directory `git_dir`. Its current directory
// is the root of its worktree.
bool may_use_git_directory(pid_t pid, const Path& git_dir) {
  const Path work_tree = read_current_directory(pid);
  std::vector<Path> paths = list_named_git_directories(pid, work_tree);
  if (paths.empty()) {
    try {
      paths.push_back(GitDirectory::open(work_tree).git_dir);
    } catch (const Error&) {
      return is_git_commit_process(pid);  // False if it has ended.
    }
  }
  return std::ranges::any_of(paths, [&](const Path& path) {
    std::error_code error;
    return !is_directory(path, error) || equivalent(path, git_dir, error);  // Else a .git file.
  });
}

}  // namespace

bool is_git_running(const GitDirectory& directory, const Path& lock_path) {
  return !list_git_processes(directory, lock_path).empty();
}

void end_index_lock_holders(const GitDirectory& directory, const Path& path, Deadline deadline,
                            absl::FunctionRef<void(std::string_view)> warn) {
  // `git commit PATH` holds two, and names only one to its hooks.
  std::vector<Path> lock_paths = {path};
  std::ranges::copy_if(list_directory(path.parent_path()), std::back_inserter(lock_paths),
                       is_index_lock);
  // A holder cannot be identified between two of its hooks, so any running Git gets time to end.
  poll_until(
      [&] {
        return !exists(path) ||
               (!is_git_running(directory, path) && list_lock_holders(lock_paths).empty());
      },
      deadline - Clock::now(), kProcessPollInterval);
  if (!exists(path) || kill_lock_holders(lock_paths, warn)) {
    return;
  }
  for (const pid_t pid : list_git_processes(directory, path)) {
    // The arguments `--fixup=amend PATH` look like `--fixup=amend:COMMIT`.
    const bool is_partial_commit =
        exists(path.parent_path() / fmt::format("next-index-{}.lock", pid));
    if ((is_partial_commit || may_commit_from_index_lock(pid)) &&
        may_use_git_directory(pid, path.parent_path())) {
      throw Error(ErrorCode::conflict,
                  "{} may be held by 'git commit' (process {}); wait for that process or end it",
                  quote_text(path.string()), pid);
    }
  }
}

}  // namespace weir::client
