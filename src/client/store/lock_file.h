// Git's lock files, made recoverable.
//
// Git excludes other writers of PATH by creating PATH.lock, and a killed Git leaves that file for
// the user to remove. Weir's lock is a symbolic link of the same name, which Git honours. The link
// names an owner file under weir/locks, on which the holder keeps a flock(2). The kernel releases
// that when the holder dies, so any later Weir command can prove a lock stale and remove it.
// A lock that Git made is never removed.

#pragma once

#include <vector>

#include "client/store/git_directory.h"

namespace weir::client {

// The locks of one operation. The destructor releases them. Not thread-safe.
// While it holds a lock, the caller replaces the file with write_file_atomically().
class LockSet {
 public:
  explicit LockSet(const GitDirectory& directory);
  LockSet(LockSet&&) = delete;
  ~LockSet();

  // Creates `path`.lock and its missing parent directories. If a live Weir process or Git holds the
  // lock, waits for a few seconds, then throws conflict naming the lock file.
  void acquire(const Path& path);

 private:
  Path owners_directory_;
  File owner_file_;  // Lists each lock before it is created.
  std::vector<Path> lock_paths_;
};

// Removes the locks of dead Weir processes, which would otherwise block stock Git.
// Call it at the start of each command that writes.
void remove_stale_locks(const GitDirectory& directory);

}  // namespace weir::client
