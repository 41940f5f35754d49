#pragma once

#include <cstdint>
#include <vector>

#include "util/bytes.h"

namespace weir::git {

// Deltas let a push of 150 KB nest a thousand directories of a megabyte each.
inline constexpr uint64_t kMaxAncestorMemoryBytes = 256 * kMebibyte;

// Bounds what a depth-first walk over trees holds for the directories above its current one.
class AncestorMemory {
 public:
  // Records that the walk holds `byte_count` for a directory at `depth`, and has left all others at
  // that depth or below. Throws limit_exceeded if the ancestors hold more than
  // kMaxAncestorMemoryBytes.
  void enter_directory(size_t depth, uint64_t byte_count);

 private:
  std::vector<uint64_t> total_bytes_;  // By depth: of that directory and its ancestors.
};

}  // namespace weir::git
