// Encodes the instructions of a delta (delta.h).

#pragma once

#include <algorithm>

#include "util/bytes.h"

namespace weir::git {

inline void append_delta_inserts(Bytes& delta, ByteView literal) {
  constexpr size_t kMaxInsertSize = 0x7f;
  for (size_t offset = 0; offset < literal.size(); offset += kMaxInsertSize) {
    const ByteView piece = literal.substr(offset, kMaxInsertSize);
    delta.push_back(static_cast<char>(piece.size()));
    delta.append(piece);
  }
}

// The range of the base must end below 4 GiB.
inline void append_delta_copies(Bytes& delta, uint64_t base_offset, uint64_t byte_count) {
  constexpr uint64_t kMaxCopySize = 0xffffff;
  for (uint64_t offset = 0; offset < byte_count; offset += kMaxCopySize) {
    const uint64_t size = std::min(byte_count - offset, kMaxCopySize);
    // Four bytes of offset and three of size. The opcode has a bit for each that is not zero.
    const uint64_t operands = (base_offset + offset) | size << 32;
    const size_t opcode_index = delta.size();
    delta.push_back('\x80');
    for (int rank = 0; rank < 7; ++rank) {
      if (const auto byte = static_cast<char>(operands >> (8 * rank)); byte != 0) {
        delta[opcode_index] |= static_cast<char>(1 << rank);
        delta.push_back(byte);
      }
    }
  }
}

}  // namespace weir::git
