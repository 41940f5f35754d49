// Stops this voter if a token in the bucket shows a replacement of its cluster.
//
// A recovery that the operator has declared neither a clone nor a replacement may be either. It is
// a clone if this cluster has served since `recover` ran. A voter whose QuorumTracker shows that
// stores the *clone record* clones/CLUSTER/VERSION. While there is such a token and no such record,
// each voter is suspended.

#pragma once

#include <map>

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
  enum class CloneEvidence : uint8_t { none, witnessed, recorded };

  bool is_clone(const ForeignToken& token);
  // Whether this cluster has served since the recovery of `token`, which is new to this process.
  bool is_witness(const ForeignToken& token);

  Bucket& bucket_;
  replication::Replica& replica_;
  QuorumTracker quorum_tracker_;
  std::map<std::string, CloneEvidence> evidence_;  // By the key of the clone record.
};

}  // namespace weir::server
