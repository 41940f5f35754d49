#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>

#include "platform/worker_thread.h"

namespace weir::server {

// Runs blocking tasks in order of arrival, on threads that it starts as needed. Thread-safe.
// The destructor waits for the running tasks and drops the queued ones.
class WorkQueue {
 public:
  using Task = std::function<void()>;

  WorkQueue(size_t max_thread_count, size_t max_queued_count)
      : max_thread_count_(max_thread_count), max_queued_count_(max_queued_count) {}
  ~WorkQueue();

  // Returns false, and drops `task`, if the queue is full or has no thread and cannot start one.
  // `task` must not throw.
  [[nodiscard]] bool try_add_task(Task task);

 private:
  void run_tasks();

  const size_t max_thread_count_;
  const size_t max_queued_count_;
  std::mutex mutex_;  // Guards the fields below.
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::list<WorkerThread> threads_;
};

}  // namespace weir::server
