// Where a virtual workspace keeps its files.

#pragma once

#include "client/location/virtual_workspace.h"
#include "client/store/git_directory.h"

namespace weir::client {

// The files of a virtual workspace in its Git directory.
struct VirtualStatePaths {
  explicit VirtualStatePaths(const Path& git_directory);

  Path git_dir;
  Path root;
  Path socket = root / "socket";
  Path incoming = root / "incoming";  // Converted files on their way into the mount.
  Path control = root / "control";    // The mount point of the control file system.
  // What the index links to while it is pending. Without that mount, its parent is a regular file,
  // so Git gets ENOTDIR, and never ENOENT, which would mean an empty index.
  Path pending_index = control / "pending" / "index";
  // Has a subdirectory for each set of files that were written to the bare mount point.
  Path unmounted_writes = root / "unmounted-writes";
};

bool is_virtual_workspace(const GitDirectory& directory);

// Turns the repository at `work_tree`, which has no other files, into an unmounted workspace.
VirtualWorkspace create_virtual_workspace(const Path& work_tree);

}  // namespace weir::client
