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
  // What the index links to while it is pending: a link to get_index_trigger_name() in `control`.
  // It keeps the index's own link short enough to be created on a full disk.
  Path pending_index = root / "pending-index";
  // Has a subdirectory for each set of files that were written to the bare mount point.
  Path unmounted_writes = root / "unmounted-writes";
};

// The name of the link in the control file system that materializes the index. FUSE allows its
// length, and disk file systems do not. So wherever that mount is absent, as in a copy or a
// container, Git gets ENAMETOOLONG, and never ENOENT, which would mean an empty index.
const std::string& get_index_trigger_name();

bool is_virtual_workspace(const GitDirectory& directory);

// Like GitDirectory::open_without_work_tree(), but keeps `git_dir` unresolved, so that it may be
// the path of a PinnedDirectory.
GitDirectory open_pinned_git_directory(const Path& git_dir);

// Turns the repository at `work_tree`, which has no other files, into an unmounted workspace.
VirtualWorkspace create_virtual_workspace(const Path& work_tree);

}  // namespace weir::client
