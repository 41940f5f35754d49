#pragma once

#include <algorithm>
#include <mutex>

#include "util/clock.h"

namespace weir::replication {

// How long calls to the log have lately taken. Each call waits for syncs on a majority, so on busy
// disks it can exceed any timeout that is short enough for a failover. Thread-safe.
class RecentLatency {
 public:
  // Records a call that began at `start_time` and has just succeeded.
  void record_success(Clock::time_point start_time) {
    const Clock::time_point now = Clock::now();
    const Clock::duration latency = now - start_time;
    const std::scoped_lock lock(mutex_);
    latency_ = latency < kMaxFastLatency || now > expiry_time_
                   ? latency
                   : std::max(latency, latency_ * 7 / 8);
    expiry_time_ = now + kLifetime;
  }

  // Returns `deadline`, or a later one that leaves time for `call_count` consecutive calls.
  Deadline extend_deadline(Deadline deadline, int call_count = 1) const {
    const Clock::time_point now = Clock::now();
    const std::scoped_lock lock(mutex_);
    if (latency_ < kMaxFastLatency || now > expiry_time_) {
      return deadline;
    }
    return std::max(deadline, now + call_count * std::min(kSafetyFactor * latency_, kMaxTimeout));
  }

 private:
  // One call below this shows that the disks are fast again.
  static constexpr Clock::duration kMaxFastLatency = Milliseconds(100);
  static constexpr Clock::duration kLifetime = std::chrono::seconds(15);
  // For each call. Less than the stall timeout of a call between nodes.
  static constexpr Clock::duration kMaxTimeout = std::chrono::seconds(7);
  static constexpr int kSafetyFactor = 2;

  mutable std::mutex mutex_;
  Clock::duration latency_{};
  Clock::time_point expiry_time_;
};

}  // namespace weir::replication
