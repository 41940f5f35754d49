// Keeps a Git process whose workspace has moved from removing files.
//
// At its start, Git resolves the Git directory of a mount to an absolute path, and it reaches the
// files through its current directory. If an ancestor is renamed before it has opened the index,
// it takes the index for absent, and `git clean` deletes every tracked file. Each other command
// that changes files first takes a lock at that path, and fails.
//
// Git resolves the path through the mount's parent link, whose entry the kernel does not cache.

#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <mutex>

#include "util/file.h"

namespace weir::client {

// Thread-safe.
class MoveGuard {
 public:
  // `locate` returns the present path of the mount point.
  explicit MoveGuard(std::function<Path()> locate) : locate_(std::move(locate)) {}

  // Call it when `pid` looks up the parent link.
  void record_lookup(pid_t pid);
  // Throws ESTALE if `pid` is Git, and the mount has moved since its last such lookup.
  void check_removal(pid_t pid);

 private:
  const std::function<Path()> locate_;

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Path> locations_;
  size_t pruning_size_ = 0;  // At this size, the entries of ended processes are removed.
};

}  // namespace weir::client
