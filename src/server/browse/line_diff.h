// Compares the lines of two texts with libgit2's copy of Git's algorithm. A comparison cannot be
// cancelled, and its time grows faster than the count of lines, so callers limit the sizes.

#pragma once

#include <vector>

#include "util/bytes.h"

namespace weir::server {

// As in a unified diff: lines count from 1, and an empty range starts at the line before it.
struct DiffHunk {
  uint32_t old_start = 0;
  uint32_t old_count = 0;
  uint32_t new_start = 0;
  uint32_t new_count = 0;
  std::string text;
};

std::vector<DiffHunk> compare_lines(ByteView old_content, ByteView new_content,
                                    uint32_t context_line_count);

}  // namespace weir::server
