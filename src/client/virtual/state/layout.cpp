#include "client/virtual/state/layout.h"

#include <fmt/format.h>

#include <climits>

namespace weir::client {

VirtualStatePaths::VirtualStatePaths(const Path& git_directory)
    : git_dir(git_directory), root(git_directory / kVirtualStateDirectory) {}

const std::string& get_index_trigger_name() {
  static const std::string name = fmt::format("{:-<{}}", "index", NAME_MAX + 1);
  return name;
}

bool is_virtual_workspace(const GitDirectory& directory) {
  return exists(directory.git_dir / kVirtualStateDirectory);
}

GitDirectory open_pinned_git_directory(const Path& git_dir) {
  GitDirectory directory = GitDirectory::open_without_work_tree(git_dir);
  directory.git_dir = directory.common_dir = git_dir;
  return directory;
}

VirtualWorkspace create_virtual_workspace(const Path& work_tree) {
  const VirtualStatePaths paths(work_tree / ".git");
  create_directories_durably(paths.control / "objects");
  return VirtualWorkspace::create(work_tree);
}

}  // namespace weir::client
