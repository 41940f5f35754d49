// Timeouts use the monotonic clock only, so a change of the wall clock cannot affect them.

#pragma once

#include <chrono>
#include <stop_token>

namespace weir {

using Clock = std::chrono::steady_clock;
using Deadline = Clock::time_point;
using Milliseconds = std::chrono::milliseconds;

inline Deadline get_deadline_after(Clock::duration timeout) {
  return Clock::now() + timeout;
}

inline double get_seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// Wall-clock seconds since 1970.
int64_t get_unix_time();

// Sleeps for `duration`. Returns false, at once, when a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, Clock::duration duration);

// Exponential backoff with jitter. Each delay is between half the current limit and the limit.
class Backoff {
 public:
  Backoff(Milliseconds initial_delay, Milliseconds max_delay)
      : limit_(initial_delay), max_delay_(max_delay) {}

  Milliseconds get_next_delay();

 private:
  Milliseconds limit_;
  Milliseconds max_delay_;
};

}  // namespace weir
