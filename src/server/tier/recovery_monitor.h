// Stops this voter if a token in the bucket shows a replacement of its cluster.
//
// A recovery that the operator has declared neither a clone nor a replacement may be either. It is
// a clone only if this cluster was serving when its first token appeared: a voter that had just
// listed the tokens without it, and then passes a read barrier, stores the *clone record*
// clones/CLUSTER/VERSION. While there is such a token and no such record, each voter is suspended.

#pragma once

#include <map>

#include "server/tier/writer_fence.h"

namespace weir::server {

// Not thread-safe.
class RecoveryMonitor {
 public:
  // The longest time between two calls of inspect_tokens().
  static constexpr Milliseconds kInterval{5000};

  // The arguments must outlive the monitor.
  RecoveryMonitor(Bucket& bucket, replication::Replica& replica)
      : bucket_(bucket), replica_(replica) {}

  // It needs no quorum. Throws unavailable.
  void inspect_tokens();

 private:
  enum class CloneEvidence : uint8_t { none, witnessed, recorded };

  bool is_clone(const ForeignToken& token);
  // Whether this cluster serves, and a token that is new now has just appeared.
  bool is_witness();

  Bucket& bucket_;
  replication::Replica& replica_;
  std::optional<Clock::time_point> last_listing_time_;
  std::map<std::string, CloneEvidence> evidence_;  // By the key of the clone record.
};

}  // namespace weir::server
