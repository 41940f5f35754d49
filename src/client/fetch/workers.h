#pragma once

#include <atomic>

#include "platform/threads.h"

namespace weir::client {

// Like run_on_threads(), but each thread has its own `State`, such as buffers that it reuses.
template <typename State, typename Task>
void run_on_workers(size_t task_count, size_t thread_count, Task task) {
  std::atomic<size_t> next_index = 0;
  const size_t worker_count = std::min(task_count, thread_count);
  run_on_threads(worker_count, worker_count, [&](size_t) {
    State state;
    try {
      for (size_t index = next_index++; index < task_count; index = next_index++) {
        task(index, state);
      }
    } catch (...) {
      next_index = task_count;
      throw;
    }
  });
}

}  // namespace weir::client
