#pragma once

#include <stop_token>

#include "storage/rewrite/rewrite_plan.h"
#include "storage/segment/segment_store.h"

namespace weir::storage {

struct RewriteOptions {
  uint64_t epoch = 0;
  std::stop_token stop_token;
};

// Writes `plan` as staged segments, in bounded memory, on the threads of the caller's oneTBB arena.
// Throws unavailable after a stop request, and leaves no file behind.
std::vector<SegmentPointer> write_planned_segments(SegmentStore& store, const ObjectReader& reader,
                                                   const RewritePlan& plan,
                                                   const RewriteOptions& options);

}  // namespace weir::storage
