#include "git/chunking/chunk_boundary.h"

#include <algorithm>
#include <array>
#include <random>

namespace weir::git {
namespace {

constexpr size_t kWindowBytes = 64;

// The C++ standard fixes the output of this generator, so every build has the same table.
std::array<uint64_t, 256> generate_gear_table() {
  std::array<uint64_t, 256> table{};
  std::ranges::generate(table, std::mt19937_64());
  return table;
}

}  // namespace

size_t find_chunk_size(ByteView content, const ChunkSizes& sizes) {
  static const std::array<uint64_t, 256> gear_table = generate_gear_table();
  const size_t end = std::min(content.size(), sizes.max_bytes);
  if (end <= sizes.min_bytes) {
    return end;
  }
  const uint8_t* const bytes = to_unsigned(content.data());
  const uint64_t threshold = uint64_t{1} << (64 - sizes.boundary_bits);
  uint64_t hash = 0;
  for (size_t position = sizes.min_bytes - kWindowBytes; position < sizes.min_bytes; ++position) {
    hash = (hash << 1) + gear_table[bytes[position]];
  }
#pragma GCC unroll 8
  for (size_t position = sizes.min_bytes; position < end; ++position) {
    if (hash < threshold) {
      return position;
    }
    hash = (hash << 1) + gear_table[bytes[position]];
  }
  return end;
}

}  // namespace weir::git
