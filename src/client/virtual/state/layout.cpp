#include "client/virtual/state/layout.h"

namespace weir::client {

VirtualStatePaths::VirtualStatePaths(const Path& git_directory)
    : git_dir(git_directory), root(git_directory / kVirtualStateDirectory) {}

bool is_virtual_workspace(const GitDirectory& directory) {
  return exists(directory.git_dir / kVirtualStateDirectory);
}

VirtualWorkspace create_virtual_workspace(const Path& work_tree) {
  const VirtualStatePaths paths(work_tree / ".git");
  create_directories_durably(paths.control / "objects");
  write_file_atomically(paths.pending_index.parent_path(), "");
  return VirtualWorkspace::create(work_tree);
}

}  // namespace weir::client
