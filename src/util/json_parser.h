// Parses JSON from outside the process.

#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace weir {

inline constexpr size_t kMaxJsonDepth = 64;

// Returns a discarded value if `text` is not JSON. Throws limit_exceeded past kMaxJsonDepth nested
// arrays and objects: nlohmann::json copies, compares and prints a value by recursion.
nlohmann::json parse_json(std::string_view text);

// Returns the field `name` of `value`, or an empty string unless that field is a string.
std::string get_json_string(const nlohmann::json& value, std::string_view name);

}  // namespace weir
