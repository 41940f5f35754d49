#include "client/workspace/attributes/control_files.h"

#include <algorithm>
#include <array>

#include "client/location/nested_mounts.h"
#include "client/store/paths.h"
#include "platform/file_status.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::array kControlFileNames = {".gitattributes", ".gitignore", ".gitmodules"};

void check_control_file(const Path& work_tree, const std::string& path, SpecialFileAction action) {
  if (try_get_entry_type(work_tree / path) != FileType::other) {
    return;
  }
  const std::optional<Directory> parent =
      Directory::open_root(work_tree).open_below(get_parent_prefix(path));
  if (!parent) {
    return;  // The path leads through a link.
  }
  if (action == SpecialFileAction::refuse) {
    throw Error(ErrorCode::conflict,
                "{} is a pipe, socket or device, which Git cannot read; remove it",
                quote_text(path));
  }
  parent->remove_file(get_base_name(path).data());
}

}  // namespace

void check_control_files(const Path& work_tree, std::span<const std::string_view> prefixes,
                         SpecialFileAction action) {
  for (const std::string_view prefix : prefixes) {
    for (const char* name : kControlFileNames) {
      check_control_file(work_tree, std::string(prefix) + name, action);
    }
  }
}

void check_control_files_above(const Path& work_tree, std::string_view path,
                               SpecialFileAction action) {
  do {
    path = get_parent_prefix(path);
    check_control_files(work_tree, {&path, 1}, action);
  } while (!path.empty());
}

void check_control_files_below(const Path& work_tree, std::vector<std::string> paths,
                               SpecialFileAction action) {
  if (paths.empty()) {
    return;
  }
  const NestedMounts mounts(work_tree);
  while (!paths.empty()) {
    const std::string path = std::move(paths.back());
    paths.pop_back();
    const std::string_view name = get_base_name(path);
    if (std::ranges::count(kControlFileNames, name) > 0) {
      check_control_file(work_tree, path, action);
    }
    if (name == ".git" || std::ranges::count(mounts.get_paths(), path) > 0 ||
        try_get_entry_type(work_tree / path) != FileType::directory) {
      continue;
    }
    std::error_code unreadable;
    for (const auto& entry : std::filesystem::directory_iterator(work_tree / path, unreadable)) {
      if (!entry.is_symlink(unreadable) && !entry.is_regular_file(unreadable)) {
        paths.push_back(join_path(path, Path(entry.path()).filename().string()));
      }
    }
  }
}

}  // namespace weir::client
