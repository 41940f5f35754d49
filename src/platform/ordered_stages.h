// A pipeline for work that blocks or has several serial steps. util/pipeline.h is for work that
// only computes.

#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <functional>
#include <initializer_list>
#include <list>
#include <mutex>
#include <vector>

#include "platform/worker_thread.h"

namespace weir {

// Passes items from one producer to `prepare`, which runs for several items at once, and then to
// all `stages`. A stage sees the items in order. It has a thread of its own and does not wait for
// the other stages, so the slowest one never sleeps while an item is ready.
//
// The caller stores the items, in `slot_count` reused slots, which bounds the memory. Any of the
// functions may block. The first exception ends the run, and the producer's next call rethrows it.
class OrderedStages {
 public:
  using SlotFunction = std::function<void(size_t slot)>;

  OrderedStages(size_t slot_count, SlotFunction prepare, std::vector<SlotFunction> stages);
  // Waits for the running calls, and drops the remaining items.
  ~OrderedStages();

  // Waits until the slot for the next item is unused, and returns it.
  size_t acquire_slot();
  // Starts the work on the item in that slot.
  void submit_item();
  // Waits until every stage has seen every submitted item.
  void wait_until_idle();

 private:
  class Slot;

  void prepare_items(size_t slot);
  void consume_items(size_t stage);
  void start_thread(void (OrderedStages::*run)(size_t), size_t argument);
  // Waits until item `index` has taken `step` steps. Returns false once the run is cancelled.
  bool wait_for_item(size_t index, size_t step);
  // Waits until the earlier items in the slot of item `index` are done.
  void wait_until_unused(size_t index);
  void cancel();

  const SlotFunction prepare_;
  const std::vector<SlotFunction> stages_;
  std::vector<Slot> slots_;
  size_t submitted_count_ = 0;
  std::once_flag first_failure_;
  std::exception_ptr first_error_;  // Set before the slots are cancelled.
  std::list<WorkerThread> threads_;
};

// Runs OrderedStages on `item_count` items that `prepare` makes from their index, with
// `thread_count` slots.
template <typename Item>
void run_ordered_stages(size_t item_count, size_t thread_count,
                        absl::FunctionRef<void(size_t, Item&)> prepare,
                        std::initializer_list<absl::FunctionRef<void(const Item&)>> stages) {
  if (item_count == 0) {
    return;
  }
  std::vector<Item> items(std::min(item_count, thread_count));
  std::vector<size_t> indexes(items.size());
  std::vector<OrderedStages::SlotFunction> slot_stages;
  for (const auto stage : stages) {
    slot_stages.emplace_back([&items, stage](size_t slot) { stage(items[slot]); });
  }
  OrderedStages pipeline(
      items.size(), [&](size_t slot) { prepare(indexes[slot], items[slot]); },
      std::move(slot_stages));
  for (size_t index = 0; index < item_count; ++index) {
    indexes[pipeline.acquire_slot()] = index;
    pipeline.submit_item();
  }
  pipeline.wait_until_idle();
}

}  // namespace weir
