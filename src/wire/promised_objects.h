// The endpoints and limits of promised_objects.proto.

#pragma once

#include <span>
#include <vector>

#include "git/object_id.h"
#include "wire/promised_objects.pb.h"

namespace weir::wire {

inline constexpr std::string_view kReachabilityEndpoint = "reachability";
inline constexpr std::string_view kSizesEndpoint = "sizes";
// An IdList of blobs returns an IdList of those that have a NUL near their start.
inline constexpr std::string_view kBinaryBlobsEndpoint = "binary-blobs";
inline constexpr size_t kMaxClassifiedBlobCount = 256;
// For each field of a request.
inline constexpr size_t kMaxQueriedObjects = 100'000;

Bytes join_ids(std::span<const git::ObjectId> ids);
// Throws invalid_input for a partial id, and limit_exceeded past kMaxQueriedObjects.
std::vector<git::ObjectId> split_ids(git::HashAlgorithm algorithm, ByteView bytes);

// Adds the checksum.
Bytes encode_sizes_response(proto::SizesResponse response);
// Throws corruption.
proto::SizesResponse decode_sizes_response(ByteView message);

}  // namespace weir::wire
