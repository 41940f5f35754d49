#pragma once

#include <atomic>
#include <initializer_list>
#include <vector>

#include "util/threads.h"

namespace weir {

// Admits items to each stage of a pipeline one at a time, in the order of their indexes.
class StageOrder {
 public:
  explicit StageOrder(size_t stage_count) : next_indexes_(stage_count) {}

  // Waits until every earlier item has left `stage`. Returns false if cancel() is called.
  bool enter(size_t stage, size_t index) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_cancelled_ || next_indexes_[stage] == index; });
    return !is_cancelled_;
  }

  void leave(size_t stage) {
    const std::scoped_lock lock(mutex_);
    ++next_indexes_[stage];
    changed_.notify_all();
  }

  void cancel() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<size_t> next_indexes_;
  bool is_cancelled_ = false;
};

// For work that blocks or has several serial steps; util/pipeline.h is for work that only computes.
//
// Calls `prepare` for each index below `item_count`, on `thread_count` threads at once, then passes
// the item through `stages`. Each stage sees the items in order, while different stages overlap.
// An item stays on one thread, which reuses its `Item`, so memory is bounded by `thread_count`
// items. Any of the functions may block. The first exception ends the run and is rethrown.
template <typename Item>
void run_ordered_stages(size_t item_count, size_t thread_count,
                        absl::FunctionRef<void(size_t, Item&)> prepare,
                        std::initializer_list<absl::FunctionRef<void(const Item&)>> stages) {
  StageOrder order(stages.size());
  std::atomic<size_t> next_index = 0;
  const auto process_items = [&] {
    Item item;
    for (size_t index = next_index++; index < item_count; index = next_index++) {
      prepare(index, item);
      for (size_t stage = 0; stage < stages.size(); ++stage) {
        if (!order.enter(stage, index)) {
          return;
        }
        std::data(stages)[stage](item);
        order.leave(stage);
      }
    }
  };
  const size_t worker_count = std::min(item_count, thread_count);
  run_on_threads(worker_count, worker_count, [&](size_t) {
    try {
      process_items();
    } catch (...) {
      order.cancel();
      throw;
    }
  });
}

}  // namespace weir
