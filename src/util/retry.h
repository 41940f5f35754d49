// Bounded repetition of an operation that may fail for a transient cause.

#pragma once

#include <concepts>
#include <limits>
#include <optional>

#include "util/clock.h"
#include "util/error.h"

namespace weir {

// Attempts end at the first limit that is reached.
struct RetryLimits {
  int max_attempt_count = std::numeric_limits<int>::max();
  std::optional<Clock::duration> timeout;  // From the start of the first attempt.
  Milliseconds first_delay{0};
  Milliseconds max_delay = first_delay;  // The delay doubles up to this.
  std::stop_token stop_token;
};

// Create it before the first attempt.
class RetrySchedule {
 public:
  explicit RetrySchedule(RetryLimits limits);

  // Call it after a failed attempt. Sleeps and returns true, unless a limit is reached.
  [[nodiscard]] bool wait_for_next_attempt();

  bool is_first_attempt() const { return attempt_count_ == 1; }
  // By `max_attempt_count`. Another limit may end the attempts earlier.
  bool is_last_attempt() const { return attempt_count_ >= limits_.max_attempt_count; }

 private:
  const RetryLimits limits_;
  const Deadline deadline_;
  Backoff backoff_;
  int attempt_count_ = 1;
};

// Returns the result of `operation`. Throws its last error at a limit, and at once one for which
// `is_transient` returns false.
auto retry_on_error(RetryLimits limits, std::predicate<const Error&> auto&& is_transient,
                    std::invocable auto&& operation) {
  RetrySchedule schedule(std::move(limits));
  while (true) {
    try {
      return operation();
    } catch (const Error& error) {
      if (!is_transient(error) || !schedule.wait_for_next_attempt()) {
        throw;
      }
    }
  }
}

// Calls `condition` until it returns true. Returns false at a limit.
bool poll_until(std::predicate auto&& condition, RetryLimits limits) {
  RetrySchedule schedule(std::move(limits));
  while (!condition()) {
    if (!schedule.wait_for_next_attempt()) {
      return false;
    }
  }
  return true;
}

bool poll_until(std::predicate auto&& condition, Clock::duration timeout, Milliseconds interval) {
  return poll_until(condition, {.timeout = timeout, .first_delay = interval});
}

}  // namespace weir
