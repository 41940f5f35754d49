#include "platform/age_timer.h"

#include <algorithm>

namespace weir {

Milliseconds AgeTimer::get_age() const {
  return std::max(
      get_boot_time() - start_boot_time_,
      std::chrono::floor<Milliseconds>(std::chrono::system_clock::now() - start_wall_time_));
}

}  // namespace weir
