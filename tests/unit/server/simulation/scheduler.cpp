#include "server/simulation/scheduler.h"

#include <algorithm>
#include <utility>

#include "util/error.h"

namespace weir::server::simulation {
namespace {

constexpr uint64_t kMaxPauseExponent = 12;
constexpr uint64_t kSlowPauseStepCount = 100;

thread_local int atomic_depth = 0;

}  // namespace

thread_local Scheduler::Task* Scheduler::current_task_ = nullptr;

Scheduler::AtomicSection::AtomicSection() {
  ++atomic_depth;
}

Scheduler::AtomicSection::~AtomicSection() {
  --atomic_depth;
}

void Scheduler::start_task(const void* owner, std::function<void()> body) {
  Task& task = tasks_.emplace_back();
  task.owner = owner;
  task.thread = std::jthread([this, &task, body = std::move(body)]() mutable {
    current_task_ = &task;
    const SerialTaskScope serial_scope;
    task.resumed.wait();
    try {
      std::exchange(body, nullptr)();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::internal) {
        failure_ = std::current_exception();
      }
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
    task.is_finished = true;
    task.paused.post();
  });
}

void Scheduler::pause() {
  if (current_task_ != nullptr && atomic_depth == 0) {
    const uint64_t min_steps = current_task_->owner == slow_owner_ ? kSlowPauseStepCount : 0;
    const uint64_t max_steps =
        is_drawn(long_pause_percent_) ? uint64_t{1} << pick(kMaxPauseExponent + 1) : 1;
    suspend(step_number_ + min_steps + pick(max_steps));
  }
}

void Scheduler::poll() const {
  if (current_task_ != nullptr && atomic_depth == 0) {
    suspend(step_number_ + 8);
  }
}

void Scheduler::suspend(uint64_t due_step) {
  current_task_->due_step = due_step;
  current_task_->paused.post();
  current_task_->resumed.wait();
}

void Scheduler::run_step() {
  ++step_number_;
  std::vector<std::list<Task>::iterator> due_tasks;
  for (auto task = tasks_.begin(); task != tasks_.end(); ++task) {
    if (task->due_step <= step_number_) {
      due_tasks.push_back(task);
    }
  }
  if (!due_tasks.empty()) {
    resume(due_tasks[pick(due_tasks.size())]);
  }
  if (failure_) {
    std::rethrow_exception(std::exchange(failure_, nullptr));
  }
}

void Scheduler::finish_tasks(const void* owner) {
  for (auto task = std::ranges::find(tasks_, owner, &Task::owner); task != tasks_.end();
       task = std::ranges::find(tasks_, owner, &Task::owner)) {
    resume(task);
  }
}

void Scheduler::resume(std::list<Task>::iterator task) {
  task->resumed.post();
  task->paused.wait();
  if (task->is_finished) {
    tasks_.erase(task);
  }
}

}  // namespace weir::server::simulation
