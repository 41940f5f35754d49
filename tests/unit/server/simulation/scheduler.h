#pragma once

#include <boost/interprocess/sync/interprocess_semaphore.hpp>
#include <functional>
#include <list>
#include <random>
#include <thread>

#include "platform/threads.h"

namespace weir::server::simulation {

// A broken promise. It is no Error, so the code under test does not handle it.
class Violation : public std::logic_error {
  using std::logic_error::logic_error;
};

// Runs blocking code in an order that a seed decides. Each task has a thread, but only one runs at
// a time, until it calls pause(). Only the running task, or the owner between steps, calls methods.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // Returns a number below `count`.
  uint64_t pick(uint64_t count) { return random_() % count; }
  bool is_drawn(uint64_t percent) { return pick(100) < percent; }
  uint64_t get_step_number() const { return step_number_; }

  // `body` may throw Error, which ends the task, and Violation, which run_step() throws.
  void start_task(const void* owner, std::function<void()> body);
  size_t count_tasks() const { return tasks_.size(); }

  // Lets other tasks run: mostly for a few steps, and sometimes for hundreds. It does nothing on
  // a thread that is not a task's, and inside an AtomicSection.
  void pause();
  // Pauses for the shortest time, in a loop that waits for another task.
  void poll() const;
  void set_long_pause_percent(uint64_t percent) { long_pause_percent_ = percent; }
  // Each pause of a task of `owner` is then long enough for a whole push elsewhere.
  void set_slow_owner(const void* owner) { slow_owner_ = owner; }

  // Runs one task, if any is due, until its next pause.
  void run_step();
  // Runs the tasks of `owner` to their ends, with no others in between.
  void finish_tasks(const void* owner);

  // For calls that the code under test makes while it holds a lock.
  class AtomicSection {
   public:
    AtomicSection();
    AtomicSection(AtomicSection&&) = delete;
    ~AtomicSection();
  };

 private:
  struct Task {
    const void* owner = nullptr;
    uint64_t due_step = 0;
    bool is_finished = false;
    // The std::binary_semaphore of libstdc++ 12 can lose a wake-up.
    boost::interprocess::interprocess_semaphore resumed{0};
    boost::interprocess::interprocess_semaphore paused{0};
    std::jthread thread;
  };

  static void suspend(uint64_t due_step);
  void resume(std::list<Task>::iterator task);

  static thread_local Task* current_task_;
  const SerialTaskScope serial_scope_;  // For the owner's thread.
  std::mt19937_64 random_;
  uint64_t step_number_ = 0;
  uint64_t long_pause_percent_ = 0;
  const void* slow_owner_ = nullptr;
  std::exception_ptr failure_;
  std::list<Task> tasks_;
};

}  // namespace weir::server::simulation
