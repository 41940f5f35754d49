// The header Server-Timing, with which a client tells the network's time from the server's.

#pragma once

#include "net/http.h"
#include "util/clock.h"

namespace weir::net {

// Returns the header's line for a response that starts `duration` after its request has arrived.
std::string format_server_timing(Clock::duration duration);

std::optional<Clock::duration> find_server_time(const Headers& headers);

}  // namespace weir::net
