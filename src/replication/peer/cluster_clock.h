#pragma once

#include <atomic>

#include "replication/peer/peer_client.h"
#include "util/threads.h"

namespace weir::replication {

// Wall-clock time that a minority of wrong clocks cannot move: the median of the voters' clocks,
// sampled every second and carried forward on this node's monotonic clock. Thread-safe.
class ClusterClock {
 public:
  // `peers` must outlive the clock.
  explicit ClusterClock(PeerClient& peers);

  // Seconds since 1970. Throws unavailable if no majority has answered since the start.
  int64_t get_unix_time();

 private:
  // Throws unavailable unless a majority of the active voters answers.
  void sample_voters(const std::stop_token& stop_token);

  PeerClient& peers_;
  std::atomic<Milliseconds> offset_{};  // Unix time minus the monotonic clock.
  std::atomic<bool> has_offset_ = false;
  PeriodicTask sample_task_;
};

}  // namespace weir::replication
