// Chooses the segments that compaction merges.
//
// Segments are merged when the larger ones are not at least kGrowthFactor times the smaller ones
// together. Sizes therefore form a geometric series: the number of segments, and the number of
// times that a byte is copied, grow with the logarithm of the data.

#pragma once

#include <span>
#include <vector>

#include "storage/segment/entry_table.h"

namespace weir::server {

inline constexpr uint64_t kGrowthFactor = 2;

// A range of segment sizes that one thread merges, so that a large merge does not hold up the small
// ones that hundreds of pushes a second need.
struct MergeTier {
  std::string_view name;
  uint64_t min_segment_bytes;
  uint64_t max_segment_bytes;  // Exclusive.
  size_t min_segment_count;    // A smaller merge is not worth a log entry.
};

inline constexpr MergeTier kSmallMergeTier = {"small", 0, 4 * kMebibyte, 8};
// A segment above this tier is never merged.
inline constexpr MergeTier kLargeMergeTier = {"large", 4 * kMebibyte, 128 * kMebibyte, 3};

// These bound the time and the memory of one merge.
inline constexpr size_t kMaxMergeSegmentCount = 4096;
inline constexpr uint64_t kMaxMergeBytes = 512 * kMebibyte;

// Returns groups of indexes into `segments`; each group is one merge. Segments with only history,
// with only blobs, and with both are never in the same group.
std::vector<std::vector<size_t>> choose_merges(std::span<const storage::SegmentInfo> segments,
                                               const MergeTier& tier);

}  // namespace weir::server
