// The first step of ingest: the one pass over the incoming stream.

#pragma once

#include "storage/ingest/push_output.h"
#include "storage/ingest/spool.h"

namespace weir::storage {

struct ReceivedPack {
  // The spooled entries, as git::resolve_entries() takes them. Large blobs are not among them, and
  // a delta against one is a REF_DELTA.
  ByteView data;
  std::vector<uint64_t> offsets;
  std::vector<git::ChunkedBlob> large_blobs;
  // The largest base or result of a delta.
  uint64_t max_delta_object_bytes = 0;
  // The content of all objects together.
  uint64_t content_bytes = 0;
};

// Reads the pack to its trailer and enforces the limits. Large blobs go to `output` as chunks while
// they arrive; every other entry goes to `spool`.
ReceivedPack receive_pack(Source& input, const IngestOptions& options, Spool& spool,
                          PushOutput& output);

}  // namespace weir::storage
