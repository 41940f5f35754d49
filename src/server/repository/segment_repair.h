#pragma once

#include "server/node/services.h"

namespace weir::server {

// The part of a catalog that a node does not hold whole.
struct MissingSegments {
  uint64_t count = 0;
  uint64_t size_bytes = 0;
};

// Compares this node's files with the catalogs in the replica's latest state.
MissingSegments count_missing_segments(RepositoryRegistry& repositories);

// For voters. In the background, it downloads every segment that is not whole and synced here, so
// that each segment comes to be on every voter.
class SegmentRepair {
 public:
  explicit SegmentRepair(Services& services);

 private:
  void repair_repository(Repository& repository, const std::stop_token& stop_token);
  void repair_segment(Repository& repository, const storage::SegmentInfo& info);

  Services& services_;
  prometheus::Counter& repaired_bytes_;
  PeriodicTask task_;
};

}  // namespace weir::server
