// Functions on paths within a Git tree, as text. None touches the file system. A path is relative
// to the root and uses '/'. A "prefix" is the path of a directory followed by '/', or the empty
// string for the root.

#pragma once

#include <string>
#include <string_view>

namespace weir {

// Returns `name` if `directory` is the root, "", and "directory/name" otherwise.
inline std::string join_path(std::string_view directory, std::string_view name) {
  std::string path(directory);
  path.append(directory.empty() ? "" : "/").append(name);
  return path;
}

// Returns "a/b" for "a/b/".
inline std::string_view strip_trailing_slash(std::string_view path) {
  return path.substr(0, path.size() - (path.ends_with('/') ? 1 : 0));
}

// Returns "a/b/" for "a/b/c" and for "a/b/c/".
inline std::string_view get_parent_prefix(std::string_view path) {
  path = strip_trailing_slash(path);
  return path.substr(0, path.rfind('/') + 1);
}

// Returns "c" for "a/b/c" and for "a/b/c/".
inline std::string_view get_base_name(std::string_view path) {
  path = strip_trailing_slash(path);
  return path.substr(path.rfind('/') + 1);
}

}  // namespace weir
