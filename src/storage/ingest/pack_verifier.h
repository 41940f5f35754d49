// The second step of ingest: every object is built, hashed and checked.

#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/ingest/push_output.h"
#include "storage/ingest/received_pack.h"

namespace weir::storage {

struct SpoolRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct VerifiedPack {
  PackObjects objects;
  // Where the stored bytes of each recompressed or chunked object are in `encoded_data`.
  absl::flat_hash_map<uint32_t, SpoolRange> encoded_ranges;
  ByteView encoded_data;
  std::unique_ptr<Spool> spool;  // Owns `encoded_data`.
};

// Checks syntax, closure and collisions, and chooses the stored form of each object. Chunks and
// dependencies go to `output`.
VerifiedPack verify_pack(const ReceivedPack& pack, const IngestOptions& options,
                         PushOutput& output);

}  // namespace weir::storage
