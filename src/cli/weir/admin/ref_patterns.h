#pragma once

#include <absl/functional/function_ref.h>

#include <nlohmann/json.hpp>

#include "cli/weir/console.h"

namespace weir::cli {

// Calls `send` with each full pattern that `pattern` stands for, and returns the last result. A
// short pattern means branches, and with `includes_tags` tags too. If only one of the two calls
// throws not_found, that is ignored. Warns if every result has "matches_no_ref".
nlohmann::json send_ref_patterns(Console& console, const std::string& pattern, bool includes_tags,
                                 absl::FunctionRef<nlohmann::json(const std::string&)> send);

}  // namespace weir::cli
