#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace weir::cli {

// Returns a table of `sites`, with their traffic if they have it.
std::string format_sites(const nlohmann::json& sites);

}  // namespace weir::cli
