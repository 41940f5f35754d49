// Verifies and writes the blobs of a large pack while the rest of it arrives. A blob names no other
// object, so a batch of whole delta families needs nothing that comes later.

#pragma once

#include "platform/ordered_stages.h"
#include "storage/ingest/pack_verifier.h"

namespace weir::storage {

// For one producer thread. Any call may rethrow the failure of an earlier batch.
class BlobPipeline {
 public:
  // The arguments must outlive it.
  BlobPipeline(const IngestOptions& options, PushOutput& output);

  // `batch` has only blobs of at most `options.max_unchunked_blob_bytes`, and the base of each
  // delta is in it or in the repository. The pack has `remaining_entry_count` entries after it.
  // Waits while too many batches are in progress.
  void submit_batch(ReceivedPack batch, uint32_t remaining_entry_count);

  // Waits until all batches are written, and returns the object of each of their entries, in order.
  // The reference is usable until the next submit_batch().
  std::vector<PackObject>& wait_for_blobs();

 private:
  struct Batch {
    ReceivedPack received;
    uint32_t remaining_entry_count = 0;
    std::optional<VerifiedPack> verified;
  };

  // Each takes up to 8 MiB of memory.
  static constexpr size_t kBatchCount = 8;

  void write_batch(Batch& batch);

  const IngestOptions& options_;
  PushOutput& output_;
  std::array<Batch, kBatchCount> batches_;
  std::vector<PackObject> blobs_;
  uint64_t written_bytes_ = 0;
  OrderedStages stages_;  // Last, so that its threads end first.
};

}  // namespace weir::storage
