// Stops this voter if a token in the bucket shows a replacement of its cluster.
//
// A recovery that the operator has declared neither a clone nor a replacement may be either. It is
// a clone if this cluster has had a quorum at some time in the token's RecoveryWindow, which ends
// before the recovered voter serves. Nothing that happens later changes that. A voter whose
// QuorumTracker shows it stores the *clone record* clones/CLUSTER/VERSION. While there is such a
// token and no such record, each voter is suspended.

#pragma once

#include <set>

#include "server/tier/quorum_tracker.h"
#include "server/tier/writer_fence.h"

namespace weir::server {

// Not thread-safe.
class RecoveryMonitor {
 public:
  // The longest time between two calls of inspect_tokens().
  static constexpr Milliseconds kInterval{5000};

  // The arguments must outlive the monitor.
  RecoveryMonitor(Bucket& bucket, replication::Replica& replica)
      : bucket_(bucket), replica_(replica), quorum_tracker_(replica) {}

  // It needs no quorum. Throws unavailable.
  void inspect_tokens();

 private:
  bool is_clone(const ForeignToken& token);
  // Whether this voter has had a quorum in the window of `token`.
  bool is_witness(const ForeignToken& token);
  // QuorumTracker::has_interval(), after a sample if that may extend the current interval.
  bool has_quorum_interval(uint64_t max_start_ms, uint64_t min_end_ms);

  Bucket& bucket_;
  replication::Replica& replica_;
  QuorumTracker quorum_tracker_;
  std::set<std::string> clone_record_keys_;  // Of the records that are known to be stored.
  uint64_t listing_unix_time_ms_ = 0;        // Of the latest listing that showed no replacement.
};

}  // namespace weir::server
