#include "client/transport/hedge_policy.h"

#include <algorithm>

namespace weir::client {
namespace {

constexpr Milliseconds kMaxSilence{1000};
constexpr Milliseconds kMinSlowDuration{500};
constexpr int kSlowFactor = 6;
constexpr int kAverageWindow = 8;
constexpr double kTokensPerSlice = 0.02;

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
  tokens_ = std::min(kMaxTokens, tokens_ + kTokensPerSlice);
}

bool HedgePolicy::try_take_token() {
  const std::scoped_lock lock(mutex_);
  if (tokens_ < 1) {
    return false;
  }
  tokens_ -= 1;
  return true;
}

void HedgePolicy::return_token() {
  const std::scoped_lock lock(mutex_);
  tokens_ = std::min(kMaxTokens, tokens_ + 1);
}

}  // namespace weir::client
