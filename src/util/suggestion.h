#pragma once

#include <string>
#include <vector>

namespace weir {

// Returns " (did you mean ...?)" for the candidate nearest to `name`, or nothing if none is near.
std::string suggest_name(std::string_view name, const std::vector<std::string>& candidates);

}  // namespace weir
