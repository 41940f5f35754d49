#pragma once

#include <string_view>

namespace weir::net {

// In a refusal as overloaded: the queue has recently admitted other requests, so a client that
// keeps retrying will be served. An error response keeps this field of the handler's headers.
inline constexpr std::string_view kQueueAdvancingHeader = "Weir-Queue-Advancing";
// In a repeated request: the milliseconds since a node first refused it as overloaded.
inline constexpr std::string_view kRefusalAgeHeader = "Weir-Refusal-Age-Ms";

}  // namespace weir::net
