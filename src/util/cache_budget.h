// The one limit on the memory of all caches in a process.

#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <mutex>
#include <vector>

namespace weir {

// Once the caches together pass the limit, it evicts the values that were used least recently,
// whichever cache they are in. Thread-safe. Its lock is taken before that of a shard.
class CacheBudget {
 public:
  // Evicted values are destroyed after every lock is released, since a value may own a cache.
  using Values = std::vector<std::shared_ptr<const void>>;

  // A list of values in order of use.
  class Shard {
   public:
    static constexpr uint64_t kEmpty = std::numeric_limits<uint64_t>::max();

    virtual ~Shard() = default;
    // Moves the oldest values to `evicted`, until they add up to `byte_count`.
    virtual void evict_oldest(uint64_t byte_count, Values& evicted) = 0;

    std::atomic<uint64_t> oldest_use_time = kEmpty;  // From read_use_time().
  };

  // It has no limit until one is set.
  static CacheBudget& get_process_budget();

  // The monotonic time, in units that only serve to order uses.
  static uint64_t read_use_time();

  void set_limit_bytes(uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  uint64_t get_limit_bytes() const { return limit_bytes_; }
  uint64_t get_used_bytes() const { return used_bytes_; }

  void add_shard(Shard& shard);
  void remove_shard(Shard& shard);
  void add_used_bytes(uint64_t byte_count) { used_bytes_ += byte_count; }
  void remove_used_bytes(uint64_t byte_count) { used_bytes_ -= byte_count; }

  // The caller holds no shard's lock.
  void enforce_limit();

 private:
  std::atomic<uint64_t> limit_bytes_ = std::numeric_limits<uint64_t>::max();
  std::atomic<uint64_t> used_bytes_ = 0;
  std::mutex mutex_;  // Guards `shards_`.
  std::vector<Shard*> shards_;
};

}  // namespace weir
