// Paths inside a workspace are relative to its root and use '/'. A "prefix" is the path of a
// directory followed by '/', or the empty string for the root.

#pragma once

#include <span>
#include <string>
#include <string_view>

namespace weir::client {

inline constexpr size_t kMaxFileNameBytes = 255;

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

// Whether a path that the user typed starts with "." or "..", and so is not from the root.
inline bool is_from_current_directory(std::string_view path) {
  const std::string_view first_name = path.substr(0, path.find('/'));
  return first_name == "." || first_name == "..";
}

// Formats `items` as an indented list for an error message, each on a new line and passed
// through escape_text(). A long list is shortened, and ends with the number of omitted items.
std::string format_list(std::span<const std::string> items);

}  // namespace weir::client
