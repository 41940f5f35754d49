// Lets a request wait out an outage of a remote source of bytes, such as the object store.
//
// The source itself never waits for long: it fails with a retry hint. Only the request's own thread
// waits, at a point where it holds nothing that other requests need. Pool threads and background
// tasks have no OutageHandler, so they get the error.

#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "util/clock.h"
#include "util/error.h"

namespace weir {

// Whether `error` is unavailable with a retry hint: a later attempt may succeed, on any node.
bool is_outage(const Error& error);

// Calls `read`, and again after each outage for which this thread's OutageHandler waits. In nested
// calls only the outermost repeats. So wrap code that reads under a claim, a lock or a SingleFlight
// in a call of its own, and the claim is released during the wait.
void retry_during_outage(absl::FunctionRef<void()> read);

// Whether `error` says that no intact copy of some bytes can be read now.
bool is_unreadable(const Error& error);

// Calls `work`. Returns false if it fails with an error that is_unreadable() accepts.
bool run_unless_unreadable(absl::FunctionRef<void()> work);

// For a read that only saves work, such as that of a delta's base: an outage or damaged bytes
// end it at once, without an error.
void skip_if_unreadable(absl::FunctionRef<void()> read);

// Serves the thread that constructed it, which must also destroy it. A thread has at most one.
class OutageHandler {
 public:
  OutageHandler();
  OutageHandler(OutageHandler&&) = delete;
  virtual ~OutageHandler();

  // How long the thread has been in its current retry_during_outage(), or zero. Thread-safe.
  Clock::duration get_read_duration() const;

 private:
  friend void retry_during_outage(absl::FunctionRef<void()> read);

  // Returns when the next attempt is due, or throws to end the read.
  virtual void wait_for_retry(const Error& outage) = 0;
  // Called at the start and at the end of the outermost retry_during_outage().
  virtual void set_reading(bool /*is_reading*/) {}

  std::atomic<Clock::time_point> read_start_time_ = Clock::time_point::max();
};

}  // namespace weir
