// Endpoints and limits of the native protocol (docs/internals/native-protocol.md).
//
// Every message starts with kProtocolVersion. Decoders throw invalid_input for a malformed request
// and corruption for a malformed response, since another node may send an intact one.

#pragma once

#include "util/bytes.h"

namespace weir::wire {

inline constexpr uint64_t kProtocolVersion = 1;
inline constexpr std::string_view kContentType = "application/x-weir";

// Endpoints are below URL/NAME.git followed by this prefix.
inline constexpr std::string_view kPathPrefix = "/weir/v1/";
inline constexpr std::string_view kRefsEndpoint = "refs";
inline constexpr std::string_view kNodesEndpoint = "nodes";
inline constexpr std::string_view kHistoryPlanEndpoint = "history-plan";
inline constexpr std::string_view kHistorySliceEndpoint = "history-slice";
inline constexpr std::string_view kTreePlanEndpoint = "tree-plan";
inline constexpr std::string_view kObjectsEndpoint = "objects";

inline constexpr uint64_t kMaxRequestBytes = 64 * kMebibyte;
// Bounds every response that a client holds in memory, and each object inside one.
inline constexpr uint64_t kMaxResponseBytes = kGibibyte;
inline constexpr size_t kMaxObjectsPerRequest = 4096;
inline constexpr size_t kMaxRefPrefixes = 65536;
inline constexpr size_t kMaxConeDirectories = 100000;
inline constexpr size_t kMaxNodes = 1024;
// A slice key travels in a URL, as hex.
inline constexpr size_t kMaxSliceKeyBytes = 3000;
// A blob of this size or more is never inside a record; it travels as chunks (large_files.h).
inline constexpr uint64_t kLargeBlobBytes = 8 * kMebibyte;

// Rendezvous hashing: a slice belongs to the node whose SCHEME://HOST:PORT scores highest.
inline uint64_t compute_affinity_score(std::string_view node_origin, uint64_t affinity) {
  return compute_checksum(node_origin, affinity);
}

// A push that may be sent more than once has these headers, so that its copies have one outcome: a
// random number other than zero, and the RefList::version of a listing from after its start.
inline constexpr std::string_view kPushNonceHeader = "Weir-Push-Nonce";
inline constexpr std::string_view kRefsVersionHeader = "Weir-Refs-Version";
// Present in each copy of a request after the first.
inline constexpr std::string_view kRepeatedHeader = "Weir-Repeated";

// In a request for a history plan: the client has every tree of its haves, and reads
// HistoryPlan::tree_bundles. The value is their BundleRequest::max_inlined_bytes.
inline constexpr std::string_view kTreeBundlesHeader = "Weir-Accept-Tree-Bundles";

// A request that was routed by an affinity states it, so that an edge which does not own the data
// knows which one does.
inline constexpr std::string_view kAffinityHeader = "Weir-Affinity";
// In a response: the node has no spare capacity for bulk transfers.
inline constexpr std::string_view kBusyHeader = "Weir-Busy";
// In a request: a node without spare capacity refuses it at once, as overloaded.
inline constexpr std::string_view kIfIdleHeader = "Weir-If-Idle";
// In a request: a voter that is still copying a large push refuses it at once, as overloaded.
inline constexpr std::string_view kIfCurrentHeader = "Weir-If-Current";
// In a request: a voter with a degraded disk refuses it at once, as unavailable.
inline constexpr std::string_view kIfHealthyHeader = "Weir-If-Healthy";

}  // namespace weir::wire
