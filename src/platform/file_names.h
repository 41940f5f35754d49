// Which names the system's file systems can hold, and which of them denote the same entry.

#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace weir {

// Returns why no entry of a working tree may be created with `name`, which is one component of a
// path, as in "it ends with a dot or a space". Linux has no such rule.
std::optional<std::string_view> find_name_restriction(std::string_view name);

// Returns equal text for exactly those paths that denote one entry. On Linux it is `path` itself.
std::string fold_path_case(std::string_view path);

// Converts a path that the user has typed to text with '/' between its names.
std::string normalize_separators(std::string path);

}  // namespace weir
