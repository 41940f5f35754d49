#pragma once

#include <algorithm>

#include "util/clock.h"

namespace weir::server {

inline constexpr Milliseconds kMinGracePeriod = std::chrono::seconds(2);

// How long a node that does not answer is assumed to have readers, and a plan to be in use.
inline Milliseconds get_reader_grace_period(Milliseconds retention) {
  return std::clamp<Milliseconds>(retention / 10, kMinGracePeriod, std::chrono::minutes(10));
}

}  // namespace weir::server
