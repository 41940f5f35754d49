// A pipeline for work that blocks or has several serial steps. util/pipeline.h is for work that
// only computes.

#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <initializer_list>
#include <vector>

namespace weir {

// run_ordered_stages() for items that the caller stores. The item `index` is in the slot
// `index % slot_count`.
void run_ordered_stages_on_slots(size_t item_count, size_t slot_count, size_t stage_count,
                                 absl::FunctionRef<void(size_t index, size_t slot)> prepare,
                                 absl::FunctionRef<void(size_t stage, size_t slot)> run_stage);

// Calls `prepare` for each index below `item_count`, on `thread_count` threads at once, and passes
// each item to all `stages`. A stage sees the items in order. It has a thread of its own and does
// not wait for the other stages, so the slowest one never sleeps while an item is ready.
//
// Each preparing thread reuses one `Item`, so memory is bounded by `thread_count` items. Any of the
// functions may block. The first exception ends the run and is rethrown.
template <typename Item>
void run_ordered_stages(size_t item_count, size_t thread_count,
                        absl::FunctionRef<void(size_t, Item&)> prepare,
                        std::initializer_list<absl::FunctionRef<void(const Item&)>> stages) {
  std::vector<Item> items(std::min(item_count, thread_count));
  run_ordered_stages_on_slots(
      item_count, items.size(), stages.size(),
      [&](size_t index, size_t slot) { prepare(index, items[slot]); },
      [&](size_t stage, size_t slot) { std::data(stages)[stage](items[slot]); });
}

}  // namespace weir
