#include "platform/tbb_lifetime.h"

#include <tbb/global_control.h>

namespace weir {

void keep_tbb_workers_until_exit() {
  // The scheduler lives as long as a handle does. This one is never destroyed.
  [[maybe_unused]] static const auto* const handle = new tbb::task_scheduler_handle(tbb::attach{});
}

}  // namespace weir
