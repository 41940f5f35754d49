// Git's lock files, made recoverable.
//
// Git excludes other writers of PATH by creating PATH.lock, and a killed Git leaves that file for
// the user to remove. Weir's lock is a symbolic link of the same name, which Git honours. The link
// names an owner file under weir/locks, on which the holder keeps a flock(2). The kernel releases
// that when the holder dies, so any later Weir command can prove a lock stale and remove it.
// Only `weir sync --force` and a clone remove a lock that Git made.

#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/store/git_directory.h"
#include "client/store/staged_file.h"

namespace weir::client {

// The locks of one operation. The destructor releases them. Not thread-safe.
class LockSet {
 public:
  explicit LockSet(const GitDirectory& directory);
  LockSet(LockSet&&) = delete;
  ~LockSet();

  // Creates `path`.lock and its missing parent directories. If a live Weir process or Git holds the
  // lock, waits for a few seconds, then throws conflict naming the lock file.
  void acquire(const Path& path);

  // Replaces the locked file `path` atomically and durably. The content is staged under weir/locks,
  // so a crash leaves no stray file beside `path`, where Git could take it for a ref.
  void replace_file(const Path& path, ByteView content) const;

 private:
  GitDirectory directory_;
  Path owners_directory_;
  StagedFile owner_file_;
  std::vector<Path> lock_paths_;
};

// Removes the locks of dead Weir processes, which would otherwise block stock Git.
// Call it at the start of each command that writes.
void remove_stale_locks(const GitDirectory& directory);

// Removes the lock files that Git has made in the repository and its submodules, and that do not
// change within a second. If a Git process still holds that of an index after a few more seconds,
// it is killed first (lock_holders.h). Throws conflict if a `git commit` may hold it, but is not
// known to. The locks that belong to another worktree stay.
void force_remove_git_locks(const GitDirectory& directory,
                            absl::FunctionRef<void(std::string_view)> warn);

// The same, but only this user's locks, and only while no Git process that may hold them runs in
// the repository. It kills none, and never removes the lock of the index of `directory` itself.
void remove_abandoned_git_locks(const GitDirectory& directory);

}  // namespace weir::client
