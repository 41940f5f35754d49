// Threads for work that blocks or is short. Long work that only computes uses oneTBB.

#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "platform/worker_thread.h"
#include "util/clock.h"

namespace weir {

// The number of cores that this process may run on.
size_t get_core_count();

// Names the calling thread for debuggers and profilers.
void set_thread_name(const std::string& name);

// Calls `task` for each index below `task_count`, in ascending order of start, on at most
// `thread_count` threads including the caller's. After an exception no further task starts, and the
// first exception is rethrown once the running tasks have returned.
void run_on_threads(size_t task_count, size_t thread_count, absl::FunctionRef<void(size_t)> task);

// While one exists, run_on_threads() on the thread that constructed it starts no other thread. A
// seeded simulation needs that for a reproducible order.
class SerialTaskScope {
 public:
  SerialTaskScope();
  SerialTaskScope(SerialTaskScope&&) = delete;
  ~SerialTaskScope();
};

// Returns how many threads suit `item_count` items: one for each `items_per_thread`, at least one,
// and at most one for each core. A short phase of a short process passes this to run_on_threads():
// oneTBB would start a worker for every core, and idle workers spin (journal/storm.md).
size_t choose_thread_count(size_t item_count, size_t items_per_thread);

// Runs `task` on its own thread: at once, then `interval` after each return or upon wake().
// An exception is logged under `name` and does not end the repetition.
// The destructor requests a stop and waits for the running call.
class PeriodicTask {
 public:
  using Task = std::function<void(const std::stop_token&)>;

  PeriodicTask(std::string name, Clock::duration interval, Task task);
  ~PeriodicTask() { stop_source_.request_stop(); }

  // Thread-safe. A wake() during a call causes one more call.
  void wake();

 private:
  void run(const std::stop_token& stop_token);

  const std::string name_;
  const Clock::duration interval_;
  const Task task_;
  std::mutex mutex_;
  std::condition_variable_any woken_;
  bool is_woken_ = false;
  std::stop_source stop_source_;
  WorkerThread thread_;
};

}  // namespace weir
