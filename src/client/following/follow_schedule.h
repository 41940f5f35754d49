// When a follower lists its refs. Polling holds no thread of a node and no position in a history,
// and a poll costs less than a second of a watch (journal/following.md).

#pragma once

#include "util/bytes.h"
#include "util/clock.h"

namespace weir::client {

inline constexpr Milliseconds kIdleFollowInterval = std::chrono::seconds(10);
// A trunk that moves all the time is fetched this often, whatever its rate.
inline constexpr Milliseconds kBusyFollowInterval = std::chrono::seconds(45);

// The time from the start of a round to the start of the next. The jitter spreads followers that
// began together.
inline Milliseconds choose_follow_delay(bool has_fetched) {
  const Milliseconds interval = has_fetched ? kBusyFollowInterval : kIdleFollowInterval;
  return interval - Milliseconds(generate_nonce() % (interval.count() / 4));
}

}  // namespace weir::client
