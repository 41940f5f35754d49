// Decides when a slow request is duplicated on a second node. It does no I/O.

#pragma once

#include <mutex>
#include <optional>

#include "util/clock.h"

namespace weir::client {

// When the whole cluster is slow, hedges only add load. So a client starts one at most every
// few seconds, unless the last one won. Thread-safe.
class HedgePolicy {
 public:
  // When a request should be hedged: after a silence, or, if `is_slice`, once it has taken several
  // times as long as this client's recent slices.
  Deadline get_due_time(Clock::time_point start, Clock::time_point last_progress,
                        bool is_slice) const;

  void record_slice(Clock::duration duration);

  // Returns false if a hedge may not start yet.
  bool try_start_hedge();
  void record_hedge_win();

 private:
  mutable std::mutex mutex_;
  std::optional<Clock::duration> typical_duration_;  // An exponential moving average.
  Deadline next_hedge_time_;
};

}  // namespace weir::client
