// Calls to etcd's JSON gateway. Its encoding omits zero values, writes 64-bit integers as strings
// and writes bytes in base64. Every failure, a malformed answer included, throws unavailable.

#pragma once

#include <absl/functional/function_ref.h>

#include <nlohmann/json.hpp>

#include "net/http_client.h"

namespace weir::replication {

using Json = nlohmann::json;

Json call_gateway(net::HttpClient& http, const std::string& url, const Json& request,
                  Deadline deadline, const std::stop_token& stop_token = {});

// Passes the result of each message of a server stream to `visitor`. Returns when etcd ends it.
void stream_from_gateway(net::HttpClient& http, const std::string& url, const Json& request,
                         absl::FunctionRef<void(const Json& result)> visitor,
                         const std::stop_token& stop_token);

// Returns null if `object` has no such field. Iterating over null visits nothing.
const Json& get_field(const Json& object, const char* name);
uint64_t get_integer_field(const Json& object, const char* name);
Bytes get_bytes_field(const Json& object, const char* name);

}  // namespace weir::replication
