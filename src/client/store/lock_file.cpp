#include "client/store/lock_file.h"

#include <algorithm>
#include <thread>

#include "client/store/git_processes.h"
#include "client/store/local_repository.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/links.h"
#include "platform/permissions.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kLabelPrefix = "weir-lock:";
constexpr std::chrono::seconds kLockTimeout{3};
// A live Git, as in another worktree, holds the lock of a ref for milliseconds.
constexpr std::chrono::seconds kMinAbandonedLockAge{1};

Path get_owners_directory(const GitDirectory& directory) {
  directory.check_not_moved();
  return directory.get_weir_directory() / "locks";
}

// Returns the name of the owner file, or nullopt if the lock is absent or Git's.
std::optional<std::string> read_owner(const Path& lock_path) {
  const std::string label = read_label(lock_path).value_or("");
  if (!label.starts_with(kLabelPrefix)) {
    return std::nullopt;
  }
  return label.substr(kLabelPrefix.size());
}

bool remove_lock_if_stale(const Path& owners_directory, const Path& lock_path) {
  const std::optional<std::string> owner = read_owner(lock_path);
  if (!owner || is_staged_file_live(owners_directory / *owner)) {
    return false;
  }
  // The owner may have ended normally, and the lock may have changed hands since. If it still names
  // the dead owner, only a process that holds the directory lock can remove it.
  const File directory_lock = lock_directory(owners_directory, LockMode::exclusive);
  if (read_owner(lock_path) == owner) {
    remove_file(lock_path);
  }
  return true;
}

void remove_stale_locks_below(const Path& owners_directory, const Path& directory) {
  for (const Path& path : list_directory(directory)) {
    if (path.extension() == ".lock") {
      remove_lock_if_stale(owners_directory, path);
    } else if (try_get_entry_type(path) == FileType::directory) {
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

// On Windows a lock of Weir is a regular file too.
bool is_regular_lock_file(const Path& path) {
  return path.extension() == ".lock" && try_get_entry_type(path) == FileType::regular &&
         !read_owner(path);
}

bool is_real_directory(const Path& path) {
  return try_get_entry_type(path) == FileType::directory;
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
      const Path name = path.lexically_relative(directory.common_dir).get_first_name();
      return is_index_lock(name) || name == "modules" || name.string().ends_with("HEAD.lock");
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

bool is_entry_owned_by_user(const Path& path) {
  const std::optional<FileStatus> status = try_get_entry_status(path);
  return status && is_owned_by_user(*status);
}

}  // namespace

LockSet::LockSet(const GitDirectory& directory)
    : directory_(directory),
      owners_directory_(get_owners_directory(directory)),
      owner_file_(owners_directory_) {}

LockSet::~LockSet() {
  for (const Path& lock_path : lock_paths_) {
    // After a move, the path may be that of another workspace's lock.
    if (read_owner(lock_path) == owner_file_.get_path().filename().string()) {
      try_remove_file(lock_path);
    }
  }
}

void LockSet::acquire(const Path& path) {
  const Path lock_path = path.string() + ".lock";
  const std::string label = std::string(kLabelPrefix) + owner_file_.get_path().filename().string();
  RetrySchedule schedule(
      {.timeout = kLockTimeout, .first_delay = Milliseconds(1), .max_delay = Milliseconds(50)});
  for (LabelResult result{}; (result = create_label(lock_path, label)) != LabelResult::created;) {
    if (result == LabelResult::parent_missing) {
      create_directories_durably(lock_path.parent_path());
    } else if (!remove_lock_if_stale(owners_directory_, lock_path) &&
               !schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::conflict, "{} is held by {}", quote_text(lock_path.string()),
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
  // A config file may hold credentials, so restricted permissions must survive.
  if (const std::optional<FileStatus> status = try_get_file_status(path)) {
    set_permissions(staged.get_path(), status->permissions);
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
    return is_entry_owned_by_user(path) &&
           poll_until([&] { return !is_git_running(directory, path); }, deadline - Clock::now(),
                      kProcessPollInterval);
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
