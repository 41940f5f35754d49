#include "git/chunking/blob_chunker.h"

#include <libdeflate.h>
#include <tbb/parallel_for_each.h>
#include <tbb/parallel_invoke.h>

#include "git/chunking/chunk_boundary.h"

namespace weir::git {
namespace {

constexpr size_t kBatchCapacityBytes = kMaxChunkBytes + (8 * kMebibyte);

}  // namespace

BlobChunker::BlobChunker(HashAlgorithm algorithm, uint64_t blob_size, ChunkVisitor visit)
    : algorithm_(algorithm),
      visit_(std::move(visit)),
      filling_batch_(kMaxChunkBytes, '\0'),
      hasher_(algorithm, ObjectType::blob, blob_size) {}

void BlobChunker::write(ByteView data) {
  while (!data.empty()) {
    filling_batch_.reserve(kBatchCapacityBytes);
    const ByteView piece = data.substr(0, kBatchCapacityBytes - filling_batch_.size());
    filling_batch_.append(piece);
    data.remove_prefix(piece.size());
    if (filling_batch_.size() == kBatchCapacityBytes) {
      start_batch(false);
    }
  }
}

ChunkedBlob BlobChunker::finish() {
  start_batch(true);
  processing_.get();
  return {hasher_.finish(), std::move(manifest_)};
}

void BlobChunker::start_batch(bool is_last) {
  if (processing_.valid()) {
    processing_.get();
  }
  std::swap(filling_batch_, running_batch_);
  filling_batch_.resize(kMaxChunkBytes);
  processing_ = std::async(std::launch::async, [this, is_last] { process_batch(is_last); });
}

void BlobChunker::process_batch(bool is_last) {
  const size_t start = kMaxChunkBytes - uncut_bytes_.size();
  uncut_bytes_.copy(running_batch_.data() + start, uncut_bytes_.size());
  const ByteView new_bytes = ByteView(running_batch_).substr(kMaxChunkBytes);
  tbb::parallel_invoke([&] { hasher_.write(new_bytes); },
                       [&] { cut_chunks(ByteView(running_batch_).substr(start), is_last); },
                       [&] {
                         manifest_.adler32 = libdeflate_adler32(manifest_.adler32, new_bytes.data(),
                                                                new_bytes.size());
                       });
}

void BlobChunker::cut_chunks(ByteView content, bool is_last) {
  std::vector<ChunkView> chunks;
  while (content.size() >= (is_last ? 1 : kMaxChunkBytes)) {
    chunks.push_back({{}, content.substr(0, find_chunk_size(content))});
    content.remove_prefix(chunks.back().content.size());
  }
  uncut_bytes_ = content;
  tbb::parallel_for_each(
      chunks, [&](ChunkView& chunk) { chunk.id = compute_chunk_id(algorithm_, chunk.content); });
  for (const ChunkView& chunk : chunks) {
    manifest_.chunks.push_back({chunk.id, static_cast<uint32_t>(chunk.content.size())});
  }
  visit_(chunks);
}

}  // namespace weir::git
