// The file that says where each slice lies in a finished, unpublished pack. With it, a resumed
// fetch reads the pack as it received it: one slice at a time, on all cores.

#pragma once

#include <vector>

#include "platform/file.h"

namespace weir::client {

struct SliceRange {
  uint64_t offset = 0;  // From the start of the pack.
  uint64_t size = 0;
};

// The file is not synced. Its loss only makes the next fetch download the pack again.
void write_slice_ranges(const Path& directory, const std::vector<SliceRange>& ranges);

// Returns nullopt unless the file is present and lists `slice_count` ranges within `pack_size`.
std::optional<std::vector<SliceRange>> read_slice_ranges(const Path& directory, size_t slice_count,
                                                         uint64_t pack_size);

}  // namespace weir::client
