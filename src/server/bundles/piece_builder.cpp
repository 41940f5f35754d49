#include "server/bundles/piece_builder.h"

#include "platform/threads.h"
#include "server/native/record_encoder.h"
#include "util/blocking.h"
#include "wire/delta_group.h"

namespace weir::server {
namespace {

constexpr uint64_t kRecordOverheadBytes = 128;
// Faulting in a new buffer for each piece of whole blobs was a tenth of a first clone's CPU time.
constexpr uint64_t kMinReusedBufferBytes = kMebibyte;
constexpr uint64_t kMaxUnusedBufferBytes = 32 * kMebibyte;

}  // namespace

// Counts as a running build, except while its thread is in a BlockingScope. It then resumes without
// waiting, since the thread may hold a lock that the running builds need.
class PieceBuilder::Slot final : private BlockingListener {
 public:
  explicit Slot(PieceBuilder& builder) : builder_(builder) {
    std::unique_lock lock(builder.mutex_);
    builder.slot_released_.wait(
        lock, [&] { return builder.running_count_ < builder.max_running_count_; });
    ++builder.running_count_;
  }
  ~Slot() override { Slot::handle_block(); }

 private:
  void handle_block() override {
    const std::scoped_lock lock(builder_.mutex_);
    --builder_.running_count_;
    builder_.slot_released_.notify_one();
  }

  void handle_unblock() override {
    const std::scoped_lock lock(builder_.mutex_);
    ++builder_.running_count_;
  }

  PieceBuilder& builder_;
};

PieceBuilder::PieceBuilder(SliceCaches& caches, Metrics& metrics)
    : caches_(caches),
      build_seconds_(metrics.add_duration_histogram("weir_bundle_build_seconds",
                                                    "Time to build one piece of a bundle")),
      max_running_count_(get_core_count()),
      buffers_(kMaxUnusedBufferBytes) {}

PieceContent PieceBuilder::build_piece(const Repository& repository,
                                       const storage::ObjectReader& reader, const PieceKey& key) {
  const Slot slot(*this);
  const Clock::time_point start_time = Clock::now();
  const auto* trees = std::get_if<TreePieceKey>(&key.source);
  PieceContent piece =
      trees != nullptr
          ? PieceContent(trees->build_piece({caches_.trees, repository.get_id(), reader}))
          : build_blob_piece(repository, reader, key);
  build_seconds_.Observe(get_seconds_since(start_time));
  return piece;
}

PieceContent PieceBuilder::build_blob_piece(const Repository& repository,
                                            const storage::ObjectReader& reader,
                                            const PieceKey& key) {
  TreeDiffer differ(repository.get_id(), reader, caches_.diffs);
  const std::vector<ChangedBlob> blobs = key.list_blobs(reader, differ);
  caches_.filler.fill_records(repository, reader, blobs, std::nullopt);

  uint64_t max_bytes = kRecordOverheadBytes;
  uint64_t whole_blob_bytes = 0;
  for (const ChangedBlob& blob : blobs) {
    max_bytes += blob.size + kRecordOverheadBytes;
    whole_blob_bytes += blob.base_id.is_zero() ? blob.size : 0;
  }
  const std::shared_ptr<Bytes> buffer = whole_blob_bytes >= kMinReusedBufferBytes
                                            ? buffers_.take_buffer()
                                            : std::make_shared<Bytes>();
  Bytes& piece = *buffer;
  // Growing the piece would copy it and fault in each page twice, and unused capacity is free.
  piece.reserve(max_bytes);
  piece += wire::encode_records_header(reader.get_algorithm());
  Bytes records_with_bases;
  absl::flat_hash_set<std::pair<git::ObjectId, git::ObjectId>> written;
  for (const ChangedBlob& blob : blobs) {
    if (!written.emplace(blob.id, blob.base_id).second) {
      continue;
    }
    // On an edge, the filler has cached every delta.
    const bool is_cached =
        is_record_cached(blob) || caches_.records.contains(repository.get_id(), blob);
    const Bytes record = is_cached ? *caches_.records.get_record(repository.get_id(), reader, blob)
                                   : encode_record(reader, blob.id, blob.base_id);
    (blob.base_id.is_zero() ? piece : records_with_bases) += record;
  }
  piece += wire::group_deltas(reader.get_algorithm(), records_with_bases);
  return PieceContent(buffer);
}

}  // namespace weir::server
