#include "util/tbb_lifetime.h"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "util/memory_limit.h"

namespace weir {

void keep_tbb_workers_until_exit() {
  // The scheduler lives as long as a handle does. This one is never destroyed.
  [[maybe_unused]] static const auto* const handle = new tbb::task_scheduler_handle(tbb::attach{});
}

void start_tbb_workers() {
  using Control = tbb::global_control;
  constexpr uint64_t kStackMemoryDivisor = 8;
  constexpr std::chrono::seconds kStartTimeout{5};
  const auto thread_count =
      std::clamp<size_t>(read_memory_limit_bytes() / kStackMemoryDivisor /
                             Control::active_value(Control::thread_stack_size),
                         1, tbb::this_task_arena::max_concurrency());
  [[maybe_unused]] static const auto* const limit =
      new Control(Control::max_allowed_parallelism, thread_count);

  // Each task waits for all the others, so each needs its own thread.
  const Deadline deadline = get_deadline_after(kStartTimeout);
  std::mutex mutex;
  std::condition_variable all_started;
  size_t started_count = 0;
  const auto wait_for_others = [&](size_t /*index*/) {
    std::unique_lock lock(mutex);
    if (++started_count == thread_count) {
      all_started.notify_all();
    }
    all_started.wait_until(lock, deadline, [&] { return started_count == thread_count; });
  };
  tbb::parallel_for(size_t{0}, thread_count, wait_for_others, tbb::simple_partitioner());
}

}  // namespace weir
