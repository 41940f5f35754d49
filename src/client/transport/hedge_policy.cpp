#include "client/transport/hedge_policy.h"

#include <algorithm>

namespace weir::client {
namespace {

constexpr Milliseconds kMaxSilence{1000};
// In a storm the TLS handshakes queue, and a second one from each client would double that queue.
constexpr Milliseconds kMaxFirstSilence{2000};
constexpr Milliseconds kMaxQueuedTime{4000};
constexpr Milliseconds kMinSlowDuration{500};
constexpr int kSlowFactor = 6;
constexpr int kAverageWindow = 8;
constexpr Milliseconds kHedgeInterval{3000};
constexpr Milliseconds kRefusedHedgeInterval{250};

}  // namespace

Deadline HedgePolicy::get_due_time(const RequestState& request) const {
  const std::scoped_lock lock(mutex_);
  if (request.is_node_busy && request.refusal_time) {
    return std::min(request.last_activity_time + kMaxInactivity,
                    *request.refusal_time + (*request.refusal_time - request.start_time) / 4);
  }
  if (request.is_node_busy && !request.is_slice) {
    return std::min(request.last_activity_time + kMaxInactivity,
                    request.last_progress_time + kMaxQueuedTime);
  }
  const Deadline silent_time =
      request.last_progress_time + (request.is_first_contact ? kMaxFirstSilence : kMaxSilence);
  if (!request.is_slice || (!typical_duration_ && !request.is_node_busy)) {
    return silent_time;
  }
  const Clock::duration slow_duration =
      request.is_node_busy ? Clock::duration() : kSlowFactor * *typical_duration_;
  return std::min(silent_time,
                  request.start_time + std::max<Clock::duration>(kMinSlowDuration, slow_duration));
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

void HedgePolicy::record_hedge_refusal() {
  const std::scoped_lock lock(mutex_);
  next_hedge_time_ = std::min(next_hedge_time_, get_deadline_after(kRefusedHedgeInterval));
}

}  // namespace weir::client
