// Keeps a Git process whose workspace has moved from removing files.
//
// At its start, Git resolves the Git directory of a mount to an absolute path, and it reaches the
// files through its current directory. If an ancestor is renamed before it has opened the index,
// it takes the index for absent, and `git clean` deletes every tracked file. Each other command
// that changes files first takes a lock at that path, and fails.
//
// A Git is safe if it started after the last move. Start times have a resolution of 10 ms, so two
// exact rules cover a Git that started just after a move:
//   - Git resolves a .git file through the mount's parent link, whose entry the kernel does not
//     cache. It is safe if its first lookup of that link followed the last move.
//   - Git checks a path from GIT_DIR or --git-dir at its start. It is safe if that is the present
//     path, unless there have been two moves since its start.

#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/virtual/fuse/move_monitor.h"

namespace weir::client {

// Thread-safe.
class MoveGuard {
 public:
  // `locate` returns the present path of the mount point.
  MoveGuard(std::function<Path()> locate, std::string_view git_directory_name)
      : monitor_(std::move(locate)), git_directory_name_(git_directory_name) {}

  // Call it when `pid` looks up the parent link.
  void record_lookup(pid_t pid);
  // Throws ESTALE if `pid` is Git, and may have used an outdated path of the Git directory.
  void check_removal(pid_t pid);

 private:
  struct FirstLookup {
    uint64_t start_ticks = 0;  // Of the process, whose id may be reused.
    uint64_t move_count = 0;
  };

  bool may_have_outdated_path(pid_t pid, const MoveHistory& history);

  MoveMonitor monitor_;
  const std::string git_directory_name_;

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, FirstLookup> lookups_;
  size_t pruning_size_ = 0;  // At this size, the entries of ended processes are removed.
};

}  // namespace weir::client
