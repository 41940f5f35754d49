// Chooses the bundles of a move between two commits, so that different moves share most of theirs
// (docs/internals/bundles.md). The result depends only on the commits' history.

#pragma once

#include "graph/query/first_parent_index.h"

namespace weir::server {

struct BundleRange {
  std::optional<graph::CommitPosition> base;  // Unset for the empty tree.
  graph::CommitPosition target = 0;

  bool operator==(const BundleRange&) const = default;
};

// An update of at least this size is large.
inline constexpr uint64_t kMinLargeUpdateSize = 1000;
// Between two branches, one bundle joins commits whose depths are multiples of this.
inline constexpr uint32_t kBranchAnchorInterval = 64;
// The depth of a snapshot of trees is a multiple of this.
inline constexpr uint32_t kSnapshotInterval = 256;
// A snapshot of blobs is at the last depth that is a multiple of this, or at the end of one of the
// intervals after it.
inline constexpr uint32_t kMaxBlobSnapshotInterval = 4096;

// Returns ranges that lead from `move.base` to `move.target`: each starts where the last one ends.
// Without a base, the first ends at a depth that is a multiple of `snapshot_interval`.
std::vector<BundleRange> plan_ranges(graph::FirstParentIndex& history, const BundleRange& move,
                                     uint32_t snapshot_interval = kSnapshotInterval);

}  // namespace weir::server
