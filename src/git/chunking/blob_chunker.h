#pragma once

#include <array>
#include <span>

#include "git/blob_hasher.h"
#include "git/chunking/manifest.h"
#include "platform/ordered_stages.h"

namespace weir::git {

struct ChunkView {
  ObjectId id;
  ByteView content;
};

// Computes the object id and the manifest of a blob that is written to it. The caller's thread cuts
// batches of chunks, which other threads hash. It holds about 20 MiB.
class BlobChunker final : public Sink {
 public:
  // Receives the chunks in order, on a background thread, one call at a time. The views are valid
  // during the call. Its exception is rethrown by write() or finish().
  using ChunkVisitor = std::function<void(std::span<const ChunkView>)>;

  // `hasher` computes the id, on a thread of its own. The default is a plain Hasher.
  BlobChunker(HashAlgorithm algorithm, uint64_t blob_size, ChunkVisitor visit,
              std::unique_ptr<BlobHasher> hasher = nullptr);

  void write(ByteView data) override;
  // Call it once, after exactly `blob_size` bytes.
  ChunkedBlob finish();

 private:
  struct Batch {
    Bytes content;
    std::vector<ChunkView> chunks;
  };

  static constexpr size_t kBatchCount = 4;

  void submit_batch(bool is_last);
  void compute_chunk_ids(Batch& batch) const;
  void hash_batch(const Batch& batch);
  void visit_batch(const Batch& batch);

  const HashAlgorithm algorithm_;
  const ChunkVisitor visit_;
  std::array<Batch, kBatchCount> batches_;
  std::unique_ptr<BlobHasher> hasher_;  // Only hash_batch() uses it until the stages are idle.
  Manifest manifest_;                   // Likewise for visit_batch().
  OrderedStages stages_;                // After what its threads use.
  Batch* filling_batch_;
};

}  // namespace weir::git
