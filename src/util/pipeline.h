#pragma once

#include <tbb/parallel_pipeline.h>
#include <tbb/task_arena.h>

#include <deque>
#include <mutex>
#include <optional>

namespace weir {

// Calls `produce()` until it returns nullopt, `transform(item)` on all cores, and `consume(item)`
// in the order of production. Calls of `produce` do not overlap, nor do those of `consume`. A few
// items for each core are in flight. The first exception ends the pipeline and is rethrown.
//
// The calling thread runs no unrelated oneTBB task meanwhile, so it may hold a lock.
template <typename Item>
void run_pipeline(const auto& produce, const auto& transform, const auto& consume) {
  constexpr size_t kItemsPerThread = 4;
  // oneTBB does not destroy the items that it has queued when a stage throws, so it gets pointers.
  std::deque<Item> items;
  std::mutex mutex;  // Guards the ends of `items`.
  const auto first_stage = [&](tbb::flow_control& control) -> Item* {
    std::optional<Item> item = produce();
    if (!item) {
      control.stop();
      return nullptr;
    }
    const std::scoped_lock lock(mutex);
    return &items.emplace_back(std::move(*item));
  };
  const auto second_stage = [&](Item* item) {
    transform(*item);
    return item;
  };
  const auto third_stage = [&](Item* item) {
    consume(Item(std::move(*item)));
    const std::scoped_lock lock(mutex);
    items.pop_front();
  };
  tbb::this_task_arena::isolate([&] {
    tbb::parallel_pipeline(
        kItemsPerThread * static_cast<size_t>(tbb::this_task_arena::max_concurrency()),
        tbb::make_filter<void, Item*>(tbb::filter_mode::serial_in_order, first_stage) &
            tbb::make_filter<Item*, Item*>(tbb::filter_mode::parallel, second_stage) &
            tbb::make_filter<Item*, void>(tbb::filter_mode::serial_in_order, third_stage));
  });
}

}  // namespace weir
