#pragma once

#include <cstdint>
#include <functional>

namespace weir {

// A thread whose stack the kernel accounts as a stack. Those of std::thread count as data, so a few
// hundred of them would exhaust RLIMIT_DATA without using any memory. Use it for threads whose
// number grows with the number of requests.
class WorkerThread {
 public:
  // Throws io_failure if the thread cannot be started. `task` must not throw.
  explicit WorkerThread(std::function<void()> task);
  WorkerThread(WorkerThread&&) = delete;
  // Waits for `task` to return.
  ~WorkerThread();

 private:
  std::function<void()> task_;
  void* stack_;
  uintptr_t thread_ = 0;  // The system's handle.
};

}  // namespace weir
