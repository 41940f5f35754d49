#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/store/paths.h"
#include "platform/threads.h"

namespace weir::client {

// From about this many files on, a thread saves more than its start and memory cost.
inline constexpr size_t kFilesPerThread = 256;

// Files of one directory. The kernel serialises changes to a directory, so a batch is the unit of
// parallel work, and its directory is opened once.
template <typename Item>
struct DirectoryBatch {
  std::string_view prefix;
  std::vector<Item*> items;

  // The NUL-terminated name of `item` in the directory.
  const char* get_name(const Item& item) const { return item.get_path().data() + prefix.size(); }
};

// Groups the `items` that `is_selected` accepts. Each item has a method get_path() whose result a
// NUL follows, and `items` is sorted by that.
template <typename Item, typename Predicate>
std::vector<DirectoryBatch<Item>> create_batches(std::span<Item> items, Predicate is_selected,
                                                 size_t max_batch_size) {
  std::vector<DirectoryBatch<Item>> batches;
  for (Item& item : items) {
    if (!std::invoke(is_selected, item)) {
      continue;
    }
    const std::string_view prefix = get_parent_prefix(item.get_path());
    if (batches.empty() || batches.back().prefix != prefix ||
        batches.back().items.size() == max_batch_size) {
      batches.push_back({prefix});
    }
    batches.back().items.push_back(&item);
  }
  return batches;
}

// Calls `process` in parallel for each of those batches.
template <typename Item, typename Predicate, typename Function>
void for_each_batch(std::span<Item> items, Predicate is_selected, Function process,
                    size_t items_per_thread = kFilesPerThread) {
  constexpr size_t kMaxBatchSize = 64;
  const std::vector<DirectoryBatch<Item>> batches =
      create_batches(items, is_selected, kMaxBatchSize);
  size_t selected_count = 0;
  for (const DirectoryBatch<Item>& batch : batches) {
    selected_count += batch.items.size();
  }
  run_on_threads(batches.size(), choose_thread_count(selected_count, items_per_thread),
                 [&](size_t index) { process(batches[index]); });
}

// Returns the prefixes of the directories that contain the selected `items` at any depth, each
// before its ancestors.
template <typename Item, typename Predicate>
std::vector<std::string_view> list_ancestors(std::span<Item> items, Predicate is_selected) {
  std::set<std::string_view, std::greater<>> prefixes;
  std::optional<std::string_view> previous_prefix;
  for (Item& item : items) {
    if (std::invoke(is_selected, item)) {
      std::string_view prefix = get_parent_prefix(item.get_path());
      if (std::exchange(previous_prefix, prefix) != prefix) {
        while (prefixes.insert(prefix).second) {
          prefix = get_parent_prefix(prefix);
        }
      }
    }
  }
  return {prefixes.begin(), prefixes.end()};
}

}  // namespace weir::client
