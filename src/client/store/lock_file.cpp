#include "client/store/lock_file.h"

#include <absl/strings/str_split.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client/store/git_workarounds.h"
#include "client/store/local_repository.h"
#include "client/store/lock_holders.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/process_info.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kLinkPrefix = "weir-lock:";
constexpr std::chrono::seconds kLockTimeout{3};
// A live Git, as in another worktree, holds the lock of a ref for milliseconds.
constexpr std::chrono::seconds kMinAbandonedLockAge{1};
constexpr Milliseconds kProcessPollInterval{100};

Path get_owners_directory(const GitDirectory& directory) {
  directory.check_not_moved();
  return directory.get_weir_directory() / "locks";
}

// Returns the name of the owner file, or nullopt if the lock is absent or Git's.
std::optional<std::string> read_owner(const Path& lock_path) {
  std::error_code error;
  const std::string target = std::filesystem::read_symlink(lock_path, error);
  if (!target.starts_with(kLinkPrefix)) {
    return std::nullopt;
  }
  return target.substr(kLinkPrefix.size());
}

bool remove_lock_if_stale(const Path& owners_directory, const Path& lock_path) {
  const std::optional<std::string> owner = read_owner(lock_path);
  if (!owner || is_staged_file_live(owners_directory / *owner)) {
    return false;
  }
  // The owner may have ended normally, and the lock may have changed hands since. If it still names
  // the dead owner, only a process that holds the directory lock can remove it.
  const File directory_lock = lock_directory(owners_directory, LOCK_EX);
  if (read_owner(lock_path) == owner) {
    remove_file(lock_path);
  }
  return true;
}

void remove_stale_locks_below(const Path& owners_directory, const Path& directory) {
  for (const Path& path : list_directory(directory)) {
    std::error_code error;
    if (path.extension() == ".lock") {
      remove_lock_if_stale(owners_directory, path);
    } else if (is_directory(std::filesystem::symlink_status(path, error))) {
      remove_stale_locks_below(owners_directory, path);
    }
  }
}

// Whether Git locks a file of this name at the top of a Git directory. Root refs, such as HEAD and
// AUTO_MERGE, have names in upper case.
bool is_top_level_lock(const Path& path) {
  constexpr std::string_view kLockedFiles[] = {"config",      "config.worktree", "gc.log",
                                               "gc.pid",      "index",           "index.lock",
                                               "packed-refs", "shallow"};
  const std::string name = path.stem();
  return std::ranges::count(kLockedFiles, name) > 0 || name.starts_with("index.stash.") ||
         name.starts_with("next-index-") || std::ranges::all_of(name, [](char character) {
           return (character >= 'A' && character <= 'Z') || character == '_';
         });
}

bool is_regular_lock_file(const Path& path) {
  std::error_code error;
  return path.extension() == ".lock" &&
         is_regular_file(std::filesystem::symlink_status(path, error));
}

bool is_real_directory(const Path& path) {
  std::error_code error;
  return is_directory(std::filesystem::symlink_status(path, error));
}

void collect_locks_below(const Path& directory, std::vector<Path>& paths) {
  for (const Path& path : list_directory(directory)) {
    if (is_regular_lock_file(path)) {
      paths.push_back(path);
    } else if (is_real_directory(path)) {
      collect_locks_below(path, paths);
    }
  }
}

void collect_submodule_locks(const Path& directory, std::vector<Path>& paths);

// Searches only where Git creates locks that block a command. A Git directory can also contain
// users' files, such as Cargo.lock: in a linked worktree, or among the recovered edits of a mount.
void collect_git_locks(const Path& directory, std::vector<Path>& paths) {
  constexpr std::string_view kLockDirectories[] = {"objects/info", "rebase-apply", "rebase-merge",
                                                   "refs",         "reftable",     "sequencer"};
  std::ranges::copy_if(list_directory(directory), std::back_inserter(paths), [](const Path& path) {
    return is_regular_lock_file(path) && is_top_level_lock(path);
  });
  if (const Path path = directory / "info/sparse-checkout.lock"; is_regular_lock_file(path)) {
    paths.push_back(path);
  }
  for (const std::string_view name : kLockDirectories) {
    if (is_real_directory(directory / name)) {
      collect_locks_below(directory / name, paths);
    }
  }
  if (is_real_directory(directory / "modules")) {
    collect_submodule_locks(directory / "modules", paths);
  }
}

// A submodule's name may contain slashes, and a killed `git init` may have created only HEAD.lock
// or config.lock.
void collect_submodule_locks(const Path& directory, std::vector<Path>& paths) {
  for (const Path& path : list_directory(directory)) {
    if (!is_real_directory(path)) {
      continue;
    }
    std::error_code error;
    if (is_directory(path / "objects/pack", error) || is_regular_file(path / "HEAD", error) ||
        is_regular_lock_file(path / "HEAD.lock") || is_regular_lock_file(path / "config.lock")) {
      collect_git_locks(path, paths);
    } else {
      collect_submodule_locks(path, paths);
    }
  }
}

std::vector<Path> list_git_locks(const GitDirectory& directory) {
  std::vector<Path> paths;
  if (directory.common_dir != directory.git_dir) {
    collect_git_locks(directory.common_dir, paths);
    // The main worktree has its own index, HEAD and submodules.
    std::erase_if(paths, [&](const Path& path) {
      const Path name = *path.lexically_relative(directory.common_dir).begin();
      return is_index_lock(name) || name == "modules" || name.native().ends_with("HEAD.lock");
    });
  }
  collect_git_locks(directory.git_dir, paths);
  return paths;
}

// Calls `is_removable` for each of `paths` once it is kMinAbandonedLockAge old, and removes the
// lock if it has not changed before the call returns.
void remove_unchanged_locks(const std::vector<Path>& paths,
                            absl::FunctionRef<bool(const Path&)> is_removable) {
  using FileClock = std::filesystem::file_time_type::clock;
  const auto latest_end = FileClock::now() + kMinAbandonedLockAge;
  for (const Path& path : paths) {
    std::error_code error;
    const auto write_time = last_write_time(path, error);
    if (!error) {
      std::this_thread::sleep_until(std::min(write_time + kMinAbandonedLockAge, latest_end));
      const auto is_unchanged = [&] { return last_write_time(path, error) == write_time; };
      if (is_unchanged() && is_removable(path) && is_unchanged()) {
        remove_file(path);
      }
    }
  }
}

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
    if (!may_hold_lock(pid, lock_path.filename().native())) {
      return false;
    }
    const Path current_directory = read_current_directory(pid);
    std::vector<Path> paths = list_named_git_directories(pid, current_directory);
    paths.push_back(current_directory);
    return std::ranges::any_of(paths, [&](const Path& path) {
      return std::ranges::any_of(roots, [&](const std::string& root) {
        return (path.lexically_normal().native() + '/').starts_with(root + '/');
      });
    });
  });
  return pids;
}

bool is_git_running(const GitDirectory& directory, const Path& lock_path) {
  return !list_git_processes(directory, lock_path).empty();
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

// Waits until `deadline` for the holder of the index lock `path` to end, and then kills it. Throws
// conflict if a `git commit` runs that is not known either to hold the lock or not to hold it.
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
                  quote_text(path.native()), pid);
    }
  }
}

bool is_owned_by_user(const Path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

}  // namespace

LockSet::LockSet(const GitDirectory& directory)
    : directory_(directory),
      owners_directory_(get_owners_directory(directory)),
      owner_file_(owners_directory_) {}

LockSet::~LockSet() {
  for (const Path& lock_path : lock_paths_) {
    // After a move, the path may be that of another workspace's lock.
    if (read_owner(lock_path) == owner_file_.get_path().filename().native()) {
      ::unlink(lock_path.c_str());
    }
  }
}

void LockSet::acquire(const Path& path) {
  const Path lock_path = path.native() + ".lock";
  const std::string target = std::string(kLinkPrefix) + owner_file_.get_path().filename().native();
  RetrySchedule schedule(
      {.timeout = kLockTimeout, .first_delay = Milliseconds(1), .max_delay = Milliseconds(50)});
  while (::symlink(target.c_str(), lock_path.c_str()) != 0) {
    if (errno != EEXIST && errno != ENOENT) {
      throw_system_error("create", quote_text(lock_path.native()));
    }
    if (errno == ENOENT) {
      create_directories_durably(lock_path.parent_path());
    } else if (!remove_lock_if_stale(owners_directory_, lock_path) &&
               !schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::conflict, "{} is held by {}", quote_text(lock_path.native()),
                  read_owner(lock_path) ? "another weir command"
                                        : "Git; remove the file if no git command is running");
    }
  }
  lock_paths_.push_back(lock_path);
  directory_.check_not_moved();
}

void LockSet::replace_file(const Path& path, ByteView content) const {
  directory_.check_not_moved();
  StagedFile staged(owners_directory_);
  std::error_code error;
  // A config file may hold credentials, so restricted permissions must survive.
  if (const auto status = std::filesystem::status(path, error); !error) {
    std::filesystem::permissions(staged.get_path(), status.permissions());
  }
  staged.get_file().write(content);
  staged.get_file().sync();
  staged.rename_to(path);
  sync_directory(path.parent_path());
}

void remove_abandoned_git_locks(const GitDirectory& directory) {
  std::vector<Path> paths = list_git_locks(directory);
  // Git commits an empty tree if it loses this lock, and its process may be in another PID
  // namespace. No Git that a clone runs takes it.
  std::erase(paths, directory.git_dir / "index.lock");
  // A Git process outlives the killed clone that has started it.
  const Deadline deadline = get_deadline_after(kLockTimeout);
  remove_unchanged_locks(paths, [&](const Path& path) {
    return is_owned_by_user(path) && poll_until([&] { return !is_git_running(directory, path); },
                                                deadline - Clock::now(), kProcessPollInterval);
  });
}

void force_remove_git_locks(const GitDirectory& directory,
                            absl::FunctionRef<void(std::string_view)> warn) {
  const Deadline deadline = get_deadline_after(kLockTimeout);
  const auto end_holders = [&](const Path& path) {
    // The holder of any other lock fails without it, and changes nothing.
    if (is_index_lock(path)) {
      end_index_lock_holders(directory, path, deadline, warn);
    }
    return true;
  };
  // The locks are listed again, since a hook replaces them and creates others until it is killed.
  std::ranges::for_each(list_git_locks(directory), end_holders);
  remove_unchanged_locks(list_git_locks(directory), end_holders);
}

void remove_stale_locks(const GitDirectory& directory) {
  const Path owners_directory = get_owners_directory(directory);
  std::ranges::for_each(list_stale_staged_files(directory.get_weir_directory()), remove_file);
  const std::vector<Path> stale_files = list_stale_staged_files(owners_directory);
  if (stale_files.empty()) {
    return;
  }
  remove_stale_locks_below(owners_directory, directory.common_dir);
  for (const Path& path : stale_files) {
    remove_file(path);
  }
}

}  // namespace weir::client
