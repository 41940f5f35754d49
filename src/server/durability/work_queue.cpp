#include "server/durability/work_queue.h"

namespace weir::server {

WorkQueue::~WorkQueue() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

bool WorkQueue::try_add_task(Task task) {
  const std::scoped_lock lock(mutex_);
  if (tasks_.size() >= max_queued_count_) {
    return false;
  }
  if (tasks_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_) {
    try {
      threads_.emplace_back([this] { run_tasks(); });
    } catch (const std::exception&) {
      if (threads_.empty()) {
        return false;
      }
    }
  }
  tasks_.push_back(std::move(task));
  changed_.notify_one();
  return true;
}

void WorkQueue::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    changed_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) {
      return;
    }
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace weir::server
