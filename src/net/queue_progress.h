#pragma once

#include <string_view>

namespace weir::net {

// In a refusal as overloaded: the queue has recently admitted other requests, so a client that
// keeps retrying will be served. An error response keeps this field of the handler's headers.
inline constexpr std::string_view kQueueAdvancingHeader = "Weir-Queue-Advancing";
// In a response: the number of bulk requests and TLS handshakes that wait on the node, if any do.
inline constexpr std::string_view kQueueLengthHeader = "Weir-Queue-Length";
// In a request: the milliseconds since its sync began, by which a node orders its queues. Release
// 0.5.0 sends it only in a repetition, and counts from the first refusal.
inline constexpr std::string_view kSyncAgeHeader = "Weir-Refusal-Age-Ms";
// In a request: that start on the client's wall clock, in microseconds since 1970. Unlike the age,
// it is equal in all requests of a sync, so every node orders the syncs of a storm alike.
inline constexpr std::string_view kSyncStartHeader = "Weir-Sync-Start";
// In a request: whether it is one of the few of a small transfer, such as a plan, or one of the
// many of a large one. A node serves the former first.
inline constexpr std::string_view kTransferSizeHeader = "Weir-Transfer-Size";
inline constexpr std::string_view kSmallTransferValue = "small";
inline constexpr std::string_view kLargeTransferValue = "large";

}  // namespace weir::net
