#include "client/transport/hedge_policy.h"

#include <algorithm>

namespace weir::client {
namespace {

constexpr Milliseconds kMaxSilence{1000};
constexpr Milliseconds kMinSlowDuration{500};
constexpr int kSlowFactor = 6;
constexpr int kAverageWindow = 8;
constexpr Milliseconds kHedgeInterval{3000};

}  // namespace

Deadline HedgePolicy::get_due_time(Clock::time_point start, Clock::time_point last_progress,
                                   bool is_slice) const {
  const std::scoped_lock lock(mutex_);
  if (!is_slice || !typical_duration_) {
    return last_progress + kMaxSilence;
  }
  return start + std::max<Clock::duration>(kMinSlowDuration, kSlowFactor * *typical_duration_);
}

void HedgePolicy::record_slice(Clock::duration duration) {
  const std::scoped_lock lock(mutex_);
  const Clock::duration previous = typical_duration_.value_or(duration);
  typical_duration_ = previous + (duration - previous) / kAverageWindow;
}

bool HedgePolicy::try_start_hedge() {
  const std::scoped_lock lock(mutex_);
  if (Clock::now() < next_hedge_time_) {
    return false;
  }
  next_hedge_time_ = get_deadline_after(kHedgeInterval);
  return true;
}

void HedgePolicy::record_hedge_win() {
  const std::scoped_lock lock(mutex_);
  next_hedge_time_ = {};
}

}  // namespace weir::client
