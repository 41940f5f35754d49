#include "platform/tbb_lifetime.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>

#include "platform/memory_limit.h"
#include "util/bytes.h"

namespace weir {
namespace {

using Control = tbb::global_control;

constexpr std::chrono::seconds kStartTimeout{5};

// Replaces the unused part of this thread's stack by a mapping that RLIMIT_DATA does not count. If
// that fails, the old mapping stays.
void exempt_stack_from_data_limit() {
  // A multiple of the page size, which also holds the frames of the calls below.
  constexpr size_t kMarginBytes = 16 * kKibibyte;
  pthread_attr_t attributes;
  if (::pthread_getattr_np(::pthread_self(), &attributes) != 0) {
    return;
  }
  void* lowest_address = nullptr;
  size_t stack_bytes = 0;
  ::pthread_attr_getstack(&attributes, &lowest_address, &stack_bytes);
  ::pthread_attr_destroy(&attributes);
  const auto unused_bytes = static_cast<size_t>(static_cast<char*>(__builtin_frame_address(0)) -
                                                static_cast<char*>(lowest_address));
  const auto page_bytes = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  const size_t size_bytes = (unused_bytes - kMarginBytes) / page_bytes * page_bytes;
  if (::mmap(lowest_address, size_bytes, PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK | MAP_GROWSDOWN | MAP_FIXED,
             -1, 0) != MAP_FAILED) {
    ::madvise(lowest_address, size_bytes, MADV_NOHUGEPAGE);
  }
}

// Starts the workers one at a time, so that few whole stacks count as data at once. Each stays in a
// task of its own arena until the last has started.
void start_whole_pool() {
  // At least the size of oneTBB's pool, which caps the limit.
  const size_t pool_size = std::max(256, 4 * tbb::this_task_arena::max_concurrency());
  const Control limit(Control::max_allowed_parallelism, pool_size);
  struct Progress {
    std::mutex mutex;
    std::condition_variable worker_started;
    std::condition_variable finished;
    size_t started_count = 0;
    bool is_finished = false;
  };
  const auto progress = std::make_shared<Progress>();
  const auto occupy_worker = [progress] {
    exempt_stack_from_data_limit();
    std::unique_lock lock(progress->mutex);
    ++progress->started_count;
    progress->worker_started.notify_one();
    progress->finished.wait(lock, [&] { return progress->is_finished; });
  };
  std::list<tbb::task_arena> arenas;
  std::unique_lock lock(progress->mutex);
  // The limit includes the calling thread.
  while (progress->started_count == arenas.size() && arenas.size() + 1 < pool_size) {
    arenas.emplace_back(1, 0).enqueue(occupy_worker);
    progress->worker_started.wait_for(lock, kStartTimeout,
                                      [&] { return progress->started_count == arenas.size(); });
  }
  progress->is_finished = true;
  progress->finished.notify_all();
}

}  // namespace

void start_tbb_workers() {
  constexpr uint64_t kStackMemoryDivisor = 8;
  if (read_data_limit_bytes() != RLIM_INFINITY) {
    start_whole_pool();
  }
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
