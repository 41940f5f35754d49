#include "util/ordered_stages.h"

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

namespace weir {
namespace {

// Passes the items of one preparing thread to the stages, one at a time. Thread-safe.
class Slot {
 public:
  // Returns when `stage_count` stages have released the item, or false once it is cancelled.
  bool publish_item(size_t index, size_t stage_count) {
    std::unique_lock lock(mutex_);
    index_ = index;
    remaining_stage_count_ = stage_count;
    changed_.notify_all();
    changed_.wait(lock, [&] { return is_cancelled_ || remaining_stage_count_ == 0; });
    return !is_cancelled_;
  }

  // Returns false once it is cancelled.
  bool wait_for_item(size_t index) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_cancelled_ || index_ == index; });
    return !is_cancelled_;
  }

  void release_item() {
    const std::scoped_lock lock(mutex_);
    if (--remaining_stage_count_ == 0) {
      changed_.notify_all();
    }
  }

  void cancel() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<size_t> index_;
  size_t remaining_stage_count_ = 0;
  bool is_cancelled_ = false;
};

}  // namespace

void run_ordered_stages_on_slots(size_t item_count, size_t slot_count, size_t stage_count,
                                 absl::FunctionRef<void(size_t, size_t)> prepare,
                                 absl::FunctionRef<void(size_t, size_t)> run_stage) {
  std::vector<Slot> slots(slot_count);
  const auto prepare_items = [&](size_t slot) {
    for (size_t index = slot; index < item_count; index += slot_count) {
      prepare(index, slot);
      if (!slots[slot].publish_item(index, stage_count)) {
        return;
      }
    }
  };
  const auto consume_items = [&](size_t stage) {
    for (size_t index = 0; index < item_count && slots[index % slot_count].wait_for_item(index);
         ++index) {
      run_stage(stage, index % slot_count);
      slots[index % slot_count].release_item();
    }
  };

  std::once_flag first_failure;
  std::exception_ptr first_error;
  const auto run_or_cancel = [&](const auto& task, size_t argument) {
    try {
      task(argument);
    } catch (...) {
      std::call_once(first_failure, [&] { first_error = std::current_exception(); });
      std::ranges::for_each(slots, &Slot::cancel);
    }
  };
  std::vector<std::jthread> threads;
  // Starting a thread can fail too, and the others must not wait for it.
  const auto start_thread = [&](size_t number) {
    threads.emplace_back([&, number] {
      if (number < slot_count) {
        run_or_cancel(prepare_items, number);
      } else {
        run_or_cancel(consume_items, number - slot_count);
      }
    });
  };
  for (size_t number = 0; number < slot_count + stage_count; ++number) {
    run_or_cancel(start_thread, number);
  }
  threads.clear();
  if (first_error) {
    std::rethrow_exception(first_error);
  }
}

}  // namespace weir
