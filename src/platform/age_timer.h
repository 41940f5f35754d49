#pragma once

#include "util/clock.h"

namespace weir {

// A monotonic time that includes suspensions of the machine.
Milliseconds get_boot_time();

// The age of a proof that must not be trusted for too long. Clock omits the time for which the
// machine was suspended, so this reads CLOCK_BOOTTIME and the wall clock, and takes the greater
// age. A change of the wall clock can only overstate it.
class AgeTimer {
 public:
  Milliseconds get_age() const;

 private:
  Milliseconds start_boot_time_ = get_boot_time();
  std::chrono::system_clock::time_point start_wall_time_ = std::chrono::system_clock::now();
};

}  // namespace weir
