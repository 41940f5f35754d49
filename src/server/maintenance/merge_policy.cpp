#include "server/maintenance/merge_policy.h"

#include <algorithm>
#include <map>

namespace weir::server {
namespace {

enum class Content : uint8_t { history, blobs, mixed };

Content classify_content(const storage::SegmentInfo& segment) {
  if (segment.tail_offset == 0) {
    return Content::history;
  }
  return segment.history.get_count() == 0 ? Content::blobs : Content::mixed;
}

// Keeps the smallest of `candidates`, up to the last one that breaks the geometric series.
void keep_mergeable(std::span<const storage::SegmentInfo> segments,
                    std::vector<size_t>& candidates) {
  std::ranges::stable_sort(candidates, {}, [&](size_t index) { return segments[index].size; });
  size_t merged_count = 0;
  uint64_t smaller_bytes = 0;
  for (size_t rank = 0; rank < std::min(candidates.size(), kMaxMergeSegmentCount); ++rank) {
    const uint64_t size = segments[candidates[rank]].size;
    if (smaller_bytes + size > kMaxMergeBytes) {
      break;
    }
    if (size < kGrowthFactor * smaller_bytes) {
      merged_count = rank + 1;
    }
    smaller_bytes += size;
  }
  candidates.resize(merged_count);
}

}  // namespace

std::vector<std::vector<size_t>> choose_merges(std::span<const storage::SegmentInfo> segments,
                                               const MergeTier& tier) {
  std::map<Content, std::vector<size_t>> groups;
  for (size_t index = 0; index < segments.size(); ++index) {
    const uint64_t size = segments[index].size;
    if (size >= tier.min_segment_bytes && size < tier.max_segment_bytes) {
      groups[classify_content(segments[index])].push_back(index);
    }
  }
  std::vector<std::vector<size_t>> merges;
  for (auto& [content, candidates] : groups) {
    keep_mergeable(segments, candidates);
    if (candidates.size() >= tier.min_segment_count) {
      merges.push_back(std::move(candidates));
    }
  }
  return merges;
}

}  // namespace weir::server
