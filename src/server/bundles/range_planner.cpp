#include "server/bundles/range_planner.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace weir::server {
namespace {

using graph::CommitPosition;
using graph::FirstParentIndex;

// A longer interval is never split, which bounds the updates whose sizes a plan needs.
constexpr uint32_t kMaxSplitLength = 4096;

CommitPosition round_commit(FirstParentIndex& history, CommitPosition commit, uint32_t interval) {
  return history.find_ancestor(commit, history.get_depth(commit) / interval * interval);
}

// Each interval around such an update would be another copy of it.
bool has_dominant_update(FirstParentIndex& history, CommitPosition last, uint32_t length) {
  if (length == 1 || length > kMaxSplitLength) {
    return false;
  }
  const graph::UpdateSizes sizes = history.get_update_sizes(last, length);
  return sizes.largest >= kMinLargeUpdateSize && 2 * sizes.largest > sizes.total;
}

// Covers the first-parent chain with the longest aligned intervals that have no dominant update.
std::vector<BundleRange> list_intervals(FirstParentIndex& history, CommitPosition ancestor,
                                        CommitPosition descendant) {
  std::vector<BundleRange> intervals;
  const uint32_t end_depth = history.get_depth(descendant);
  for (uint32_t depth = history.get_depth(ancestor); depth < end_depth;) {
    uint32_t length = std::bit_floor(end_depth - depth);
    while (
        depth % length != 0 ||
        has_dominant_update(history, history.find_ancestor(descendant, depth + length), length)) {
      length /= 2;
    }
    depth += length;
    const CommitPosition last = history.find_ancestor(descendant, depth);
    intervals.push_back({.base = std::exchange(ancestor, last), .target = last});
  }
  return intervals;
}

// Returns the commit at which a move leaves the branch of `base`, and the one at which it enters
// that of `target`. They differ if a direct bundle is shorter than the way through their ancestor.
std::pair<CommitPosition, CommitPosition> choose_anchors(FirstParentIndex& history,
                                                         CommitPosition base,
                                                         CommitPosition target) {
  const CommitPosition base_anchor = round_commit(history, base, kBranchAnchorInterval);
  const CommitPosition target_anchor = round_commit(history, target, kBranchAnchorInterval);
  const std::optional<CommitPosition> ancestor = history.find_common_ancestor(base, target);
  if (ancestor && history.get_depth(*ancestor) >=
                      std::min(history.get_depth(base_anchor), history.get_depth(target_anchor))) {
    return {*ancestor, *ancestor};
  }
  return {base_anchor, target_anchor};
}

}  // namespace

std::vector<BundleRange> plan_ranges(FirstParentIndex& history, const BundleRange& move,
                                     uint32_t snapshot_interval) {
  std::vector<BundleRange> ranges;
  if (move.base) {
    const auto [base_anchor, target_anchor] = choose_anchors(history, *move.base, move.target);
    const std::vector<BundleRange> undone = list_intervals(history, base_anchor, *move.base);
    for (const BundleRange& interval : std::views::reverse(undone)) {
      ranges.push_back({.base = interval.target, .target = *interval.base});
    }
    if (base_anchor != target_anchor) {
      ranges.push_back({.base = base_anchor, .target = target_anchor});
    }
  } else {
    ranges.push_back({.target = round_commit(history, move.target, snapshot_interval)});
  }
  const CommitPosition reached = ranges.empty() ? *move.base : ranges.back().target;
  std::ranges::copy(list_intervals(history, reached, move.target), std::back_inserter(ranges));
  return ranges;
}

}  // namespace weir::server
