// The first step of ingest: the one pass over the incoming stream.

#pragma once

#include "storage/ingest/push_output.h"
#include "storage/ingest/received_pack.h"

namespace weir::storage {

// Reads the pack to its trailer and enforces the limits. Meanwhile large blobs go to `output` as
// chunks, and the other blobs past the first `options.batch_bytes` through a BlobPipeline, if their
// delta families are contiguous. Every other entry is spooled.
ReceivedPack receive_pack(Source& input, const IngestOptions& options, PushOutput& output);

}  // namespace weir::storage
