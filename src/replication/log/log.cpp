#include "replication/log/log.h"

#include <spdlog/spdlog.h>

#include <thread>

namespace weir::replication {

void repeat_until_stopped(std::string_view name, const std::stop_token& stop_token,
                          absl::FunctionRef<void()> step) {
  constexpr Milliseconds kExceptionRetryDelay{250};
  while (!stop_token.stop_requested()) {
    try {
      step();
    } catch (const std::exception& error) {
      spdlog::warn("the {} failed, and will be repeated: {}", name, error.what());
      // sleep_unless_stopped() allocates, and `error` may be std::bad_alloc.
      std::this_thread::sleep_for(kExceptionRetryDelay);
    }
  }
}

}  // namespace weir::replication
