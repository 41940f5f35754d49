// Content-defined chunking with a gear hash, as in FastCDC. A boundary depends only on the 64 bytes
// before it and on the previous boundary, so an insertion changes the chunks around it and no
// others.

#pragma once

#include "git/chunking/chunk.h"

namespace weir::git {

// Client and server must use the defaults to share chunks. journal/chunk-size.md has the trade-off.
struct ChunkSizes {
  size_t min_bytes = 128 * kKibibyte;
  // Past the minimum, a position is a boundary with the probability 2^-boundary_bits.
  int boundary_bits = 17;
  size_t max_bytes = kMaxChunkBytes;
};

// Returns the size of the first chunk of `content`, which must either be the rest of the blob or
// hold at least `sizes.max_bytes`.
size_t find_chunk_size(ByteView content, const ChunkSizes& sizes = {});

}  // namespace weir::git
