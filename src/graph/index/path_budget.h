#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <mutex>

#include "storage/object_reader.h"
#include "util/hash_table_growth.h"

namespace weir::graph {

// The index keeps the name of each path, so a long name counts as this many further paths.
inline int64_t get_name_cost(std::string_view name) {
  constexpr int64_t kNameBytesPerPath = 64;
  return std::ssize(name) / kNameBytesPerPath;
}

// A number of paths that tree walks may still visit. A commit of 200 bytes can name an existing
// directory of a million files anew, so a limit for each commit does not bound a history. A budget
// that follows the repository's object count does (journal/limits.md). Thread-safe.
class PathBudget {
 public:
  // Allows a fixed minimum, and `paths_per_object` for each object of `reader`.
  PathBudget(const storage::ObjectReader& reader, int64_t paths_per_object)
      : total_count_(kMinPathCount + (paths_per_object * reader.get_ordinal_limit())) {}

  // Takes `count` paths, or returns false and takes none.
  bool try_spend(int64_t count) {
    if (spent_count_.fetch_add(count, std::memory_order_relaxed) + count <= total_count_) {
      return true;
    }
    spend(-count);
    return false;
  }
  // Takes `count` paths whether or not they remain. A negative count returns paths.
  void spend(int64_t count) { spent_count_.fetch_add(count, std::memory_order_relaxed); }

  // Returns true for the first call with `tree`. One comparison of each stored tree is work in
  // proportion to what was pushed, so only its repetitions need to be charged.
  bool record_comparison(storage::Ordinal tree) {
    const std::scoped_lock lock(mutex_);
    reserve_next_slot(compared_trees_);
    return compared_trees_.insert(tree).second;
  }

  int64_t get_total_count() const { return total_count_; }
  int64_t get_spent_count() const { return spent_count_; }

 private:
  static constexpr int64_t kMinPathCount = 1'000'000;

  const int64_t total_count_;
  std::atomic<int64_t> spent_count_ = 0;
  std::mutex mutex_;  // Guards the field below.
  absl::flat_hash_set<storage::Ordinal> compared_trees_;
};

}  // namespace weir::graph
