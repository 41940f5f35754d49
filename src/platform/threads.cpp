#include "platform/threads.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <utility>

namespace weir {
namespace {

thread_local int serial_scope_count = 0;

}  // namespace

SerialTaskScope::SerialTaskScope() {
  ++serial_scope_count;
}

SerialTaskScope::~SerialTaskScope() {
  --serial_scope_count;
}

void run_on_threads(size_t task_count, size_t thread_count, absl::FunctionRef<void(size_t)> task) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr first_error;
  const auto run_tasks = [&] {
    try {
      for (size_t index = next_index++; index < task_count && !has_failed; index = next_index++) {
        task(index);
      }
    } catch (...) {
      if (!has_failed.exchange(true)) {
        first_error = std::current_exception();
      }
    }
  };
  {
    std::list<WorkerThread> threads;
    while (serial_scope_count == 0 && threads.size() + 1 < std::min(task_count, thread_count)) {
      threads.emplace_back(run_tasks);
    }
    run_tasks();
  }
  if (first_error) {
    std::rethrow_exception(first_error);
  }
}

size_t choose_thread_count(size_t item_count, size_t items_per_thread) {
  const size_t thread_count = item_count / items_per_thread;
  return thread_count <= 1 ? 1 : std::min(thread_count, get_core_count());
}

PeriodicTask::PeriodicTask(std::string name, Clock::duration interval, Task task)
    : name_(std::move(name)),
      interval_(interval),
      task_(std::move(task)),
      thread_([this] { run(stop_source_.get_token()); }) {}

void PeriodicTask::wake() {
  const std::scoped_lock lock(mutex_);
  is_woken_ = true;
  woken_.notify_one();
}

void PeriodicTask::run(const std::stop_token& stop_token) {
  set_thread_name(name_);
  while (!stop_token.stop_requested()) {
    try {
      task_(stop_token);
    } catch (const std::exception& error) {
      spdlog::warn("{} failed: {}", name_, error.what());
    }
    std::unique_lock lock(mutex_);
    woken_.wait_for(lock, stop_token, interval_, [&] { return is_woken_; });
    is_woken_ = false;
  }
}

}  // namespace weir
