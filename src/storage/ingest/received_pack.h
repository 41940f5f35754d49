#pragma once

#include "git/chunking/manifest.h"
#include "storage/ingest/pack_objects.h"
#include "storage/ingest/spool.h"

namespace weir::storage {

// The entries of a pack that wait for verification, or one batch of them.
struct ReceivedPack {
  std::unique_ptr<Spool> spool;
  // The entries in `spool`, as git::resolve_entries() takes them. `data` is set once the spool is
  // finished. A delta against a blob that is not among them is a REF_DELTA.
  ByteView data;
  std::vector<uint64_t> offsets;
  // The blobs of the pack whose chunks are written, and those that a BlobPipeline has handled.
  std::vector<git::ChunkedBlob> large_blobs;
  std::vector<PackObject> batched_blobs;
  // The largest base or result of a delta in `data`.
  uint64_t max_delta_object_bytes = 0;
  // The content of all objects in `data` together.
  uint64_t content_bytes = 0;
  bool is_batch = false;
};

}  // namespace weir::storage
