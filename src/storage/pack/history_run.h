#pragma once

#include "storage/object_reader.h"

namespace weir::storage {

// Some objects of one segment, blobs included. Segments are identical on every node, so a run
// names the same objects everywhere, and PackAssembler encodes it with no reference to another run.
struct HistoryRun {
  SegmentId segment_id;
  std::vector<EntryRange> ranges;  // Ascending, disjoint and not empty.

  // Estimates for the planner. PackAssembler does not read them.
  uint32_t object_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t content_bytes = 0;
};

// A run ends at the first boundary between delta families at which it has reached a target.
struct HistoryRunLimits {
  uint64_t target_stored_bytes = 2 * kMebibyte;
  // Bounds the hashing time of a run: a well-deltified tree is a thousand times its stored size.
  uint64_t target_content_bytes = 32 * kMebibyte;
  // A hard limit, which bounds the size of a run's name. It may cut a family, at the cost of
  // expanding some deltas.
  size_t max_range_count = 256;
};

// Cuts `objects` into runs that hold each of them once and nothing else. A dense selection is cut
// at boundaries that depend only on the segment and on `limits`, so requests share most runs.
std::vector<HistoryRun> cut_history_runs(const ObjectReader& reader, const ObjectSet& objects,
                                         const HistoryRunLimits& limits = {});

}  // namespace weir::storage
