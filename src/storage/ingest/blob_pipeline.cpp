#include "storage/ingest/blob_pipeline.h"

#include "storage/ingest/entry_writer.h"

namespace weir::storage {
namespace {

// A segment is replicated once it is complete, so the push waits for all of its last one. Near the
// end of the pack, a segment therefore ends when it has this many times the bytes that are expected
// to follow. Compaction leaves such a geometric series as it is, but would merge equal segments.
constexpr uint64_t kSegmentShrinkFactor = 3;

}  // namespace

BlobPipeline::BlobPipeline(const IngestOptions& options, PushOutput& output)
    : options_(options),
      output_(output),
      stages_(kBatchCount,
              [this](size_t slot) {
                Batch& batch = batches_[slot];
                batch.verified.emplace(verify_pack(batch.received, options_, output_));
              },
              {[this](size_t slot) { write_batch(batches_[slot]); }}) {}

void BlobPipeline::submit_batch(ReceivedPack batch, uint32_t remaining_entry_count) {
  Batch& slot = batches_[stages_.acquire_slot()];
  slot.received = std::move(batch);
  slot.remaining_entry_count = remaining_entry_count;
  stages_.submit_item();
}

std::vector<PackObject>& BlobPipeline::wait_for_blobs() {
  stages_.wait_until_idle();
  return blobs_;
}

void BlobPipeline::write_batch(Batch& batch) {
  const PackObjects& objects = batch.verified->objects;
  for (uint32_t index = 0; index < objects.get_count(); ++index) {
    blobs_.push_back(objects[index]);
  }
  output_.use_writer([&](SegmentWriter& writer) {
    written_bytes_ += write_objects(batch.received, *batch.verified, writer);
    const uint64_t expected_bytes = written_bytes_ / blobs_.size() * batch.remaining_entry_count;
    if (writer.get_open_segment_bytes() >=
        std::max(options_.min_early_segment_bytes, kSegmentShrinkFactor * expected_bytes)) {
      writer.flush();
    }
  });
  batch.verified.reset();
  batch.received = {};
}

}  // namespace weir::storage
