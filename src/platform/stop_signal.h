#pragma once

#include "util/clock.h"

namespace weir {

// Catches SIGTERM, SIGINT and SIGHUP once each; the same signal again ends the process at once.
// Unlike a blocked signal mask, handlers are not inherited by the programs that this one starts.
void catch_stop_signals();

// Has the effect of a first stop signal. Thread-safe.
void request_process_stop();

// Returns whether a stop signal has arrived, waiting up to `timeout` for one.
bool wait_for_stop_signal(Milliseconds timeout);

}  // namespace weir
