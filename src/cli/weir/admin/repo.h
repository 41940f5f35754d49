#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace weir::cli {

// Returns a table of `repositories`, an array of the server's repository descriptions.
std::string format_repositories(const nlohmann::json& repositories);

}  // namespace weir::cli
