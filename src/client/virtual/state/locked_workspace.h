// The right to mount and unmount one virtual workspace, and the steps of both.
//
// It holds the Git directory and the mount point by descriptors, and derives every path from them
// when it needs one. So it follows a rename of any ancestor, and never acts on a workspace that has
// taken an old path.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/virtual/state/layout.h"
#include "platform/pinned_directory.h"

namespace weir::client {

// The const methods are thread-safe.
class LockedWorkspace {
 public:
  // Waits for the lock, which a mount process holds for its lifetime. Returns nullopt once
  // `should_abort` returns true. Throws conflict after a timeout.
  static std::optional<LockedWorkspace> lock(
      const VirtualWorkspace& workspace,
      absl::FunctionRef<bool(const VirtualStatePaths&)> should_abort);

  // These paths stay valid when the Git directory moves.
  VirtualStatePaths get_paths() const { return VirtualStatePaths(git_directory_.get_path()); }
  // Where the working tree and the Git directory are now.
  VirtualWorkspace locate() const;
  VirtualStatePaths locate_paths() const;

  // Each does nothing if the Git directory is there already. The first throws conflict if another
  // directory has its name. The second removes the mounts first.
  void move_git_directory_out() const;
  void move_git_directory_in() const;

  // Removes the mounts of an earlier process, and takes hold of the directory below them. Call it
  // just before mounting, since writes to a dead mount fail, and writes to that directory do not.
  void open_mount_point();
  // Moves the files that the mount hides to VirtualStatePaths::unmounted_writes. A rename keeps
  // their open descriptors valid. It needs open_mount_point().
  void recover_hidden_files() const;
  void remove_mounts() const;

 private:
  LockedWorkspace(VirtualWorkspace workspace, PinnedDirectory git_directory, File lock);

  VirtualWorkspace workspace_;  // Its path counts only until `mount_point_` is set.
  PinnedDirectory git_directory_;
  File lock_;
  std::optional<PinnedDirectory> mount_point_;
};

}  // namespace weir::client
