#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <future>
#include <mutex>

#include "util/hash_table_growth.h"

namespace weir {

// Lets concurrent callers with the same key share one computation. Thread-safe.
//
// A computation that uses oneTBB must run under tbb::this_task_arena::isolate if callers are oneTBB
// tasks: otherwise its thread can steal a task that waits for the computation itself.
template <typename Key, typename Value>
class SingleFlight {
 public:
  // Returns the result of `compute()`, or of the call in progress for `key`. Every caller that
  // shares a computation also gets its exception.
  template <typename Compute>
  Value run(const Key& key, Compute&& compute) {
    std::unique_lock lock(mutex_);
    if (const auto running = results_.find(key); running != results_.end()) {
      const std::shared_future<Value> result = running->second;
      lock.unlock();
      return result.get();
    }
    // The key is erased before the result is published. A caller that loops until its own condition
    // holds would otherwise spin on the finished result while this thread waits for the mutex.
    std::packaged_task<Value()> task([&] {
      const absl::Cleanup erase_key = [&] {
        const std::scoped_lock erase_lock(mutex_);
        results_.erase(key);
      };
      return compute();
    });
    const std::shared_future<Value> result = task.get_future().share();
    reserve_next_slot(results_);
    results_.emplace(key, result);
    lock.unlock();
    task();
    return result.get();
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<Key, std::shared_future<Value>> results_;
};

}  // namespace weir
