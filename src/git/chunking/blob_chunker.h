#pragma once

#include <future>
#include <span>

#include "git/chunking/manifest.h"
#include "git/hasher.h"

namespace weir::git {

struct ChunkView {
  ObjectId id;
  ByteView content;
};

// Computes the object id and the manifest of a blob that is written to it. One batch is cut and
// hashed, on several cores, while the caller fills the next. It holds two batches.
class BlobChunker final : public Sink {
 public:
  // Receives the chunks in order, on a background thread, one call at a time. The views are valid
  // during the call. Its exception is rethrown by write() or finish().
  using ChunkVisitor = std::function<void(std::span<const ChunkView>)>;

  BlobChunker(HashAlgorithm algorithm, uint64_t blob_size, ChunkVisitor visit);

  void write(ByteView data) override;
  // Call it once, after exactly `blob_size` bytes.
  ChunkedBlob finish();

 private:
  void start_batch(bool is_last);
  void process_batch(bool is_last);
  void cut_chunks(ByteView content, bool is_last);

  const HashAlgorithm algorithm_;
  const ChunkVisitor visit_;
  // Each batch starts with kMaxChunkBytes of room for the uncut end of the previous one.
  Bytes filling_batch_;

  // The background thread owns these while `processing_` is valid.
  Bytes running_batch_;
  Bytes uncut_bytes_;
  Hasher hasher_;
  Manifest manifest_;

  std::future<void> processing_;  // Last, so that its destructor waits before the others run.
};

}  // namespace weir::git
