#pragma once

#include <string>
#include <string_view>

#include "util/path_text.h"
#include "util/suggestion.h"

namespace weir::client {

inline constexpr size_t kMaxFileNameBytes = 255;

// Whether a path that the user typed starts with "." or "..", and so is not from the root.
inline bool is_from_current_directory(std::string_view path) {
  const std::string_view first_name = path.substr(0, path.find('/'));
  return first_name == "." || first_name == "..";
}

}  // namespace weir::client
