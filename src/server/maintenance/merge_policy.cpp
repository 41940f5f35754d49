#include "server/maintenance/merge_policy.h"

#include <algorithm>
#include <map>

namespace weir::server {
namespace {

// A merge of this size writes one segment, with no small remainder.
constexpr uint64_t kMaxChunkMergeBytes = 256 * kMebibyte;

// Keeps the smallest of `candidates`, up to the last one that breaks the geometric series.
void keep_mergeable(std::span<const MergeCandidate> segments, std::vector<size_t>& candidates) {
  std::ranges::stable_sort(candidates, {},
                           [&](size_t index) { return segments[index].size_bytes; });
  size_t merged_count = 0;
  uint64_t smaller_bytes = 0;
  for (size_t rank = 0; rank < std::min(candidates.size(), kMaxMergeSegmentCount); ++rank) {
    const uint64_t size = segments[candidates[rank]].size_bytes;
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

// Merging does not compress chunks, so they are copied only once: when there are enough for a full
// segment.
void keep_filling_run(std::span<const MergeCandidate> segments, std::vector<size_t>& candidates) {
  size_t count = 0;
  uint64_t total_bytes = 0;
  while (count < candidates.size() &&
         total_bytes + segments[candidates[count]].size_bytes <= kMaxChunkMergeBytes) {
    total_bytes += segments[candidates[count++]].size_bytes;
  }
  candidates.resize(total_bytes >= kLargeMergeTier.max_segment_bytes ? count : 0);
}

}  // namespace

SegmentContent classify_content(const storage::SegmentInfo& segment) {
  if (segment.tail_offset == 0) {
    return SegmentContent::history;
  }
  return segment.history.get_count() == 0 ? SegmentContent::blobs : SegmentContent::mixed;
}

std::vector<std::vector<size_t>> choose_merges(std::span<const MergeCandidate> segments,
                                               const MergeTier& tier) {
  std::map<std::pair<SegmentContent, std::optional<uint64_t>>, std::vector<size_t>> groups;
  for (size_t index = 0; index < segments.size(); ++index) {
    if (const MergeCandidate& segment = segments[index]; tier.contains(segment.size_bytes)) {
      groups[{segment.content, segment.upload_period}].push_back(index);
    }
  }
  std::vector<std::vector<size_t>> merges;
  for (auto& [key, candidates] : groups) {
    const bool has_chunks = key.first == SegmentContent::chunks;
    if (has_chunks && tier.max_segment_bytes == kLargeMergeTier.max_segment_bytes) {
      keep_filling_run(segments, candidates);
    } else {
      keep_mergeable(segments, candidates);
      candidates.resize(candidates.size() >= tier.min_segment_count ? candidates.size() : 0);
    }
    if (has_chunks) {
      std::ranges::sort(candidates);  // The chunks of a blob stay in its order.
    }
    if (!candidates.empty()) {
      merges.push_back(std::move(candidates));
    }
  }
  return merges;
}

}  // namespace weir::server
