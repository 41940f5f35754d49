// The files of a mount that may have dirty pages in the kernel.
//
// A store to a shared mapping sends no request. But such a mapping needs a file that was opened
// with O_RDWR, and the kernel releases that only after the last munmap(2).

#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "client/virtual/tree/node.h"

namespace weir::client {

// Thread-safe.
class MappableFiles {
 public:
  // Throws ENOTCONN after freeze_files().
  void add_handle(NodeId id);
  void remove_handle(NodeId id);
  std::vector<NodeId> list_files() const;

  // Returns list_files(), to which no file is added afterwards.
  std::vector<NodeId> freeze_files();
  // Throws ENOTCONN if `id` has a handle and freeze_files() has been called.
  void check_not_frozen(NodeId id) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<NodeId, size_t> handle_counts_;
  std::atomic<bool> is_frozen_ = false;
};

}  // namespace weir::client
