#include "server/edge/block_reader.h"

#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

constexpr uint64_t kBlockBytes = kMebibyte;
// One reader gets at most this many blocks in a round trip: 210 MB/s at 80 ms.
constexpr size_t kMaxParallelFills = 16;

}  // namespace

void BlockReader::read_range(const storage::SegmentId& id, uint64_t offset, MutableByteView buffer,
                             absl::FunctionRef<bool()> is_intact) {
  const std::vector<Piece> pieces = split_range(offset, buffer);
  std::vector<Piece> misses;
  for (const Piece& piece : pieces) {
    if (!cache_.read_cached_range(make_block_target(id, piece.block_index), piece.offset_in_block,
                                  piece.buffer)) {
      misses.push_back(piece);
    }
  }
  if (!misses.empty()) {
    add_read_ahead(id, misses);
    run_on_threads(misses.size(), kMaxParallelFills,
                   [&](size_t index) { fill_piece(id, misses[index]); });
  }
  if (is_intact()) {
    return;
  }
  // The damage may be here, on the edge that filled this one, or on the voter that filled that.
  for (const Piece& piece : pieces) {
    cache_.erase_value(make_block_target(id, piece.block_index));
  }
  voters_.read_range(id, offset, buffer, is_intact);
}

std::vector<BlockReader::Piece> BlockReader::split_range(uint64_t offset, MutableByteView buffer) {
  std::vector<Piece> pieces;
  while (!buffer.empty()) {
    const uint64_t offset_in_block = offset % kBlockBytes;
    const size_t length = std::min(buffer.size(), kBlockBytes - offset_in_block);
    pieces.push_back({offset / kBlockBytes, offset_in_block, buffer.first(length)});
    offset += length;
    buffer = buffer.subspan(length);
  }
  return pieces;
}

std::string BlockReader::make_block_target(const storage::SegmentId& id,
                                           uint64_t block_index) const {
  return make_range_target(repository_id_, id, block_index * kBlockBytes, kBlockBytes);
}

// A miss that follows a run of cached blocks is taken for a sequential read, and as many blocks
// are read ahead as the run has beyond its first. The window therefore doubles along a large file
// or a pack, stays closed for scattered reads, and needs no state for each reader.
void BlockReader::add_read_ahead(const storage::SegmentId& id, std::vector<Piece>& misses) const {
  const uint64_t first_index = misses.front().block_index;
  const uint64_t last_index = misses.back().block_index;
  uint64_t run_length = 0;
  while (run_length < std::min<uint64_t>(first_index, kMaxParallelFills) &&
         cache_.is_cached(make_block_target(id, first_index - run_length - 1))) {
    ++run_length;
  }
  for (uint64_t index = last_index + 1; index < last_index + run_length; ++index) {
    if (misses.size() < kMaxParallelFills && !cache_.is_cached(make_block_target(id, index))) {
      misses.push_back({.block_index = index});
    }
  }
}

void BlockReader::fill_piece(const storage::SegmentId& id, const Piece& piece) {
  try {
    const EdgeCache::ValuePointer block =
        cache_.get_value(make_block_target(id, piece.block_index));
    // A block that is too short fails the caller's checksum.
    block->copy(piece.buffer.data(), piece.buffer.size(),
                std::min(piece.offset_in_block, block->size()));
  } catch (const Error&) {
    if (!piece.buffer.empty()) {
      throw;
    }
  }
}

}  // namespace weir::server
