// JSON bodies of requests and responses.

#pragma once

#include <nlohmann/json.hpp>

#include "net/exchange.h"

namespace weir::server {

// Returns the request's JSON object. Throws invalid_input or limit_exceeded.
nlohmann::json read_json_object(net::Request& request, uint64_t limit_bytes = kMebibyte);

// These throw invalid_input, naming the field, if it is not a string, or is required and absent.
std::string get_string_field(const nlohmann::json& object, const std::string& name);
std::optional<std::string> find_string_field(const nlohmann::json& object, const std::string& name);
// An absent field is an empty list. Throws invalid_input unless it is an array of strings.
std::vector<std::string> get_string_list_field(const nlohmann::json& object,
                                               const std::string& name);

// Bytes that are not UTF-8, which a ref name may contain, become U+FFFD.
void send_json(net::Response& response, const nlohmann::json& value);

}  // namespace weir::server
