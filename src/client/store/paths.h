#pragma once

#include <span>
#include <string>
#include <string_view>

#include "util/path_text.h"

namespace weir::client {

inline constexpr size_t kMaxFileNameBytes = 255;

// Whether a path that the user typed starts with "." or "..", and so is not from the root.
inline bool is_from_current_directory(std::string_view path) {
  const std::string_view first_name = path.substr(0, path.find('/'));
  return first_name == "." || first_name == "..";
}

// Formats `items` as an indented list for an error message, each on a new line and passed
// through escape_text(). A long list is shortened, and ends with the number of omitted items.
std::string format_list(std::span<const std::string> items);

}  // namespace weir::client
