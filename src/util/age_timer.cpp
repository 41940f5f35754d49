#include "util/age_timer.h"

#include <algorithm>
#include <ctime>

namespace weir {

Milliseconds get_boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Milliseconds>(std::chrono::nanoseconds(time.tv_nsec));
}

Milliseconds AgeTimer::get_age() const {
  return std::max(
      get_boot_time() - start_boot_time_,
      std::chrono::floor<Milliseconds>(std::chrono::system_clock::now() - start_wall_time_));
}

}  // namespace weir
