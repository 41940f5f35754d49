// Parts of error messages that name paths or choices.

#pragma once

#include <span>
#include <string>
#include <vector>

namespace weir {

// Returns " (did you mean ...?)" for the candidate nearest to `name`, or nothing if none is near.
std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates);

// Formats `items` as an indented list for an error message, each on a new line and passed
// through escape_text(). A long list is shortened, and ends with the number of omitted items.
std::string format_list(std::span<const std::string> items);

}  // namespace weir
