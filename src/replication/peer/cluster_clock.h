#pragma once

#include <mutex>

#include "platform/threads.h"
#include "replication/peer/clock_estimator.h"
#include "replication/peer/voter_client.h"

namespace weir::replication {

// The cluster's time (see ClockEstimator), from a sample of the voters every second. Thread-safe.
class ClusterClock {
 public:
  // `peers` must outlive the clock.
  explicit ClusterClock(VoterClient& peers);

  // Seconds since 1970. Throws unavailable if no majority has answered since the start.
  int64_t get_unix_time();
  // The same for ClockEstimator::get_max_offset().
  int64_t get_max_unix_time();
  // Since 1970, for other nodes. It never waits.
  std::optional<Milliseconds> find_established_time() const;

 private:
  // Returns a copy that has had a sample since this node's wall clock last jumped forward.
  ClockEstimator get_estimator();
  // Throws unavailable unless a majority of the active voters answers.
  void sample_voters(const std::stop_token& stop_token);

  VoterClient& peers_;
  mutable std::mutex mutex_;  // Guards the next two fields.
  ClockEstimator estimator_;
  Milliseconds own_wall_offset_{0};  // Of this node's wall clock, at the start of the last sample.
  PeriodicTask sample_task_;
};

}  // namespace weir::replication
