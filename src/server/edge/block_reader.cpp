#include "server/edge/block_reader.h"

#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

constexpr uint64_t kBlockBytes = kMebibyte;
constexpr size_t kMaxParallelFills = 8;

}  // namespace

void BlockReader::read_range(const storage::SegmentId& id, uint64_t offset, MutableByteView buffer,
                             absl::FunctionRef<bool()> is_intact) {
  const std::vector<Piece> pieces = split_range(id, offset, buffer);
  read_pieces(pieces);
  if (is_intact()) {
    return;
  }
  // The damage may be here, on the edge that filled this one, or on the voter that filled that.
  for (const Piece& piece : pieces) {
    cache_.erase_value(piece.block_target);
  }
  voters_.read_range(id, offset, buffer, is_intact);
}

std::vector<BlockReader::Piece> BlockReader::split_range(const storage::SegmentId& id,
                                                         uint64_t offset,
                                                         MutableByteView buffer) const {
  std::vector<Piece> pieces;
  while (!buffer.empty()) {
    const uint64_t offset_in_block = offset % kBlockBytes;
    const size_t length = std::min(buffer.size(), kBlockBytes - offset_in_block);
    pieces.push_back({make_range_target(repository_id_, id, offset - offset_in_block, kBlockBytes),
                      offset_in_block, buffer.first(length)});
    offset += length;
    buffer = buffer.subspan(length);
  }
  return pieces;
}

void BlockReader::read_pieces(const std::vector<Piece>& pieces) {
  std::vector<const Piece*> misses;
  for (const Piece& piece : pieces) {
    if (!cache_.read_cached_range(piece.block_target, piece.offset_in_block, piece.buffer)) {
      misses.push_back(&piece);
    }
  }
  run_on_threads(misses.size(), kMaxParallelFills, [&](size_t index) {
    const Piece& piece = *misses[index];
    const EdgeCache::ValuePointer block = cache_.get_value(piece.block_target);
    // A block that is too short fails the caller's checksum.
    block->copy(piece.buffer.data(), piece.buffer.size(),
                std::min(piece.offset_in_block, block->size()));
  });
}

}  // namespace weir::server
