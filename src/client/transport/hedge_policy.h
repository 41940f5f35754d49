// Decides when a slow request is duplicated on a second node. It does no I/O.

#pragma once

#include <mutex>
#include <optional>

#include "util/clock.h"

namespace weir::client {

// When the whole cluster is slow, hedges only add load. So each one takes a token from a small
// budget, and only a hedge that wins returns it. Thread-safe.
class HedgePolicy {
 public:
  // When a request should be hedged: after a silence, or, if `is_slice`, once it has taken several
  // times as long as this client's recent slices.
  Deadline get_due_time(Clock::time_point start, Clock::time_point last_progress,
                        bool is_slice) const;

  // Records a finished slice, which also earns a fraction of a token.
  void record_slice(Clock::duration duration);

  bool try_take_token();
  void return_token();

 private:
  static constexpr double kMaxTokens = 2;

  mutable std::mutex mutex_;
  std::optional<Clock::duration> typical_duration_;  // An exponential moving average.
  double tokens_ = kMaxTokens;
};

}  // namespace weir::client
