#pragma once

#include "client/virtual/tree/file_tree.h"
#include "client/virtual/tree/tree_switch.h"

struct fuse_session;

namespace weir::client {

struct TreeSessionState;

// How a mount finds the files that may have dirty pages (journal/cached-opens.md).
enum class OpenTracking : uint8_t {
  requests,  // It answers each open, and so knows every file that can be mapped for writing.
  none,      // The kernel opens files by itself. list_mapped_inodes() finds the mappings.
};

// Shows a FileTree at a path, until it is unmounted or the process exits.
//
// The kernel caches names, attributes and content without a time limit. So a warm read needs no
// request but at most the open, and a sync has to say what it changed.
//
// The process must never use its own mount: it could not be killed while waiting for itself.
class TreeFileSystem {
 public:
  // `tree` must live until the process exits. `locate` returns the present path of the mount point,
  // and `source` is the name of the Git directory. Throws invalid_input if FUSE is unavailable.
  TreeFileSystem(FileTree& tree, const std::function<Path()>& locate, std::string_view source,
                 OpenTracking open_tracking);

  // The caller holds no lock that a request may wait for. Thread-safe.
  void invalidate_caches(const SwitchPlan& plan) const;
  // Raises the inotify events of the plans since the last call, under the same conditions.
  // `mount_point` is where the mount is now.
  void notify_watchers(const Path& mount_point) const;

  // The files that may have a writable shared mapping. Thread-safe.
  std::vector<NodeId> list_mappable_files() const;
  // Before the process exits: writes their dirty pages back, and removes all their pages, so that a
  // later store raises SIGBUS instead of being lost. Call it as invalidate_caches().
  void revoke_mappings() const;

 private:
  TreeSessionState& state_;  // The threads of libfuse use it until the process exits.
  fuse_session* session_ = nullptr;
  uint64_t device_ = 0;
};

}  // namespace weir::client
