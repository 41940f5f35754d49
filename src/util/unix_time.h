#pragma once

#include "util/clock.h"

namespace weir {

// Wall-clock milliseconds since 1970.
inline uint64_t get_unix_time_ms() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<Milliseconds>(time).count();
}

}  // namespace weir
