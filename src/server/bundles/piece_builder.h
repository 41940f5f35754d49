#pragma once

#include <condition_variable>

#include "server/bundles/piece_key.h"
#include "server/bundles/piece_store.h"
#include "server/native/slice_caches.h"
#include "util/buffer_pool.h"

namespace weir::server {

// Whether a build takes the record of `blob` from the record cache. Intervals, profiles, a branch
// and its merge have many deltas in common, and those of small blobs are worth their memory. The
// other records are only copied, or are a piece of their own.
inline bool is_record_cached(const ChangedBlob& blob) {
  return !blob.base_id.is_zero() && blob.size <= wire::kMaxBundledBlobBytes;
}

// Encodes pieces from this node's objects. Thread-safe.
//
// Requests from other nodes pass no admission queue, so it limits the builds that compute at once
// itself. A build that waits for another node or the object store does not count.
class PieceBuilder {
 public:
  // The arguments must outlive the builder.
  PieceBuilder(SliceCaches& caches, Metrics& metrics);

  // `reader` reads `repository`, and has the required objects of `key`.
  PieceContent build_piece(const Repository& repository, const storage::ObjectReader& reader,
                           const PieceKey& key);

 private:
  class Slot;

  PieceContent build_blob_piece(const Repository& repository, const storage::ObjectReader& reader,
                                const PieceKey& key);

  SliceCaches& caches_;
  prometheus::Histogram& build_seconds_;
  const size_t max_running_count_;
  BufferPool buffers_;

  std::mutex mutex_;  // Guards `running_count_`.
  std::condition_variable slot_released_;
  size_t running_count_ = 0;
};

}  // namespace weir::server
