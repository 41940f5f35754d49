#include "platform/age_timer.h"

#include <ctime>

namespace weir {

Milliseconds get_boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Milliseconds>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace weir
