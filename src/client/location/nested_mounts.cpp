#include "client/location/nested_mounts.h"

#include "client/location/virtual_workspace.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

bool is_below(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) && path.substr(directory.size()).starts_with('/');
}

}  // namespace

NestedMounts::NestedMounts(const Path& work_tree) : work_tree_(work_tree) {
  for (const VirtualWorkspace& workspace : VirtualWorkspace::list_mounted()) {
    const Path path = workspace.work_tree.lexically_relative(work_tree);
    if (!path.empty() && path != "." && path.get_first_name() != "..") {
      paths_.push_back(path);
    }
  }
}

void NestedMounts::check_none_at_or_below(std::string_view path) const {
  for (const std::string& mount_path : paths_) {
    if (mount_path == path || is_below(mount_path, path)) {
      refuse_to_change(path, mount_path);
    }
  }
}

void NestedMounts::check_none_above(std::string_view path) const {
  for (const std::string& mount_path : paths_) {
    if (is_below(path, mount_path)) {
      refuse_to_change(path, mount_path);
    }
  }
}

void NestedMounts::refuse_to_change(std::string_view path, const std::string& mount_path) const {
  throw Error(ErrorCode::conflict,
              "cannot change {}, because another workspace is mounted at {}; run 'weir unmount' on "
              "it, then move or delete it",
              quote_text(path), quote_text((work_tree_ / mount_path).string()));
}

}  // namespace weir::client
