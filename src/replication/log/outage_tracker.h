#pragma once

#include <algorithm>
#include <mutex>

#include "util/clock.h"

namespace weir::replication {

// Derives a retry hint and a timeout from how long a node's read barriers have been failing. No
// clock. Thread-safe.
class OutageTracker {
 public:
  // Also bounds the delay that the hint adds after the outage.
  static constexpr std::chrono::seconds kMaxHint{10};
  // An outage of this length is no failover, and is unlikely to end while a request waits.
  static constexpr std::chrono::seconds kLongOutage{30};
  // Enough for a barrier once the quorum is back.
  static constexpr std::chrono::seconds kLongOutageTimeout{2};

  void record_success() { has_outage_ = false; }

  void record_failure(Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    if (!has_outage_.exchange(true) || now - last_failure_time_ > kMaxFailureInterval) {
      start_time_ = now;
    }
    last_failure_time_ = now;
  }

  // Between half and all of an eighth of the outage's age, as `random_value` chooses. It is zero
  // during a failover, after which another node may answer at once.
  std::chrono::seconds get_hint(Clock::time_point now, uint64_t random_value) const {
    const std::scoped_lock lock(mutex_);
    if (!has_outage_ || now - last_failure_time_ > kMaxFailureInterval) {
      return {};
    }
    const std::chrono::seconds limit = std::min(
        std::chrono::floor<std::chrono::seconds>((now - start_time_) / kAgePerHint), kMaxHint);
    return limit - std::chrono::seconds(random_value % ((limit.count() / 2) + 1));
  }

  // Returns `deadline`, or at most kLongOutageTimeout from `now` once the failures have spanned
  // kLongOutage.
  Deadline limit_deadline(Clock::time_point now, Deadline deadline) const {
    if (!has_outage_) {
      return deadline;
    }
    const std::scoped_lock lock(mutex_);
    const bool is_long = last_failure_time_ - start_time_ >= kLongOutage &&
                         now - last_failure_time_ <= kMaxFailureInterval;
    return is_long ? std::min(deadline, now + kLongOutageTimeout) : deadline;
  }

 private:
  static constexpr int kAgePerHint = 8;
  // Nothing shows that an outage has lasted through a longer time without a barrier.
  static constexpr std::chrono::seconds kMaxFailureInterval{60};

  std::atomic<bool> has_outage_ = false;
  mutable std::mutex mutex_;  // Guards the fields below.
  Clock::time_point start_time_;
  Clock::time_point last_failure_time_;
};

}  // namespace weir::replication
