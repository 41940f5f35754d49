// Lets a long computation end when nobody waits for its result any more.

#pragma once

#include <functional>

#include "util/clock.h"

namespace weir {

// Serves the thread that constructed it, which must also destroy it.
class CancellationCheck {
 public:
  // `check` throws to cancel the work.
  explicit CancellationCheck(std::function<void()> check);
  CancellationCheck(CancellationCheck&&) = delete;
  ~CancellationCheck();

  // Calls this thread's `check`, if it has one, at most ten times a second. Do not call it in a
  // computation whose result other threads share.
  static void throw_if_cancelled();

 private:
  const std::function<void()> check_;
  CancellationCheck* const outer_;
  Deadline next_check_time_ = Deadline::min();
};

}  // namespace weir
