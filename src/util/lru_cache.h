#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <deque>
#include <list>

#include "util/cache_budget.h"
#include "util/hash_table_growth.h"

namespace weir {

// A thread-safe cache of immutable values, bounded by the sum of the costs given to insert(), and
// together with the other caches by a CacheBudget. Each shard has an equal part of the capacity; a
// value that costs more than a shard is not kept.
template <typename Key, typename Value>
class LruCache {
 public:
  using ValuePointer = std::shared_ptr<const Value>;

  // `budget` must outlive the cache.
  explicit LruCache(uint64_t capacity_bytes, size_t shard_count = 16,
                    CacheBudget& budget = CacheBudget::get_process_budget())
      : budget_(budget) {
    while (shards_.size() < shard_count) {
      shards_.emplace_back(capacity_bytes / shard_count, budget);
    }
  }

  // Returns null on a miss.
  ValuePointer find(const Key& key) { return get_shard(key).find(key); }

  // Replaces any value under `key`.
  void insert(const Key& key, ValuePointer value, uint64_t cost_bytes) {
    get_shard(key).insert(key, std::move(value), cost_bytes + kEntryOverheadBytes);
    budget_.enforce_limit();
  }

  void erase(const Key& key) { get_shard(key).erase(key); }

  void clear() {
    for (Shard& shard : shards_) {
      CacheBudget::Values evicted;
      shard.evict_oldest(UINT64_MAX, evicted);
    }
  }

 private:
  static constexpr uint64_t kEntryOverheadBytes = 2 * sizeof(Key) + sizeof(Value) + 104;

  class Shard final : public CacheBudget::Shard {
   public:
    Shard(uint64_t capacity_bytes, CacheBudget& budget)
        : capacity_bytes_(capacity_bytes), budget_(budget) {
      budget_.add_shard(*this);
    }
    Shard(Shard&&) = delete;
    ~Shard() override {
      budget_.remove_shard(*this);
      budget_.remove_used_bytes(used_bytes_);
    }

    ValuePointer find(const Key& key) {
      const std::scoped_lock lock(mutex_);
      const auto position = positions_.find(key);
      if (position == positions_.end()) {
        return nullptr;
      }
      const bool was_oldest = std::next(position->second) == entries_.end();
      entries_.splice(entries_.begin(), entries_, position->second);
      entries_.front().use_time = CacheBudget::read_use_time();
      if (was_oldest) {
        publish_oldest_use_time();
      }
      return entries_.front().value;
    }

    void insert(const Key& key, ValuePointer value, uint64_t cost_bytes) {
      CacheBudget::Values evicted;
      const std::scoped_lock lock(mutex_);
      remove_entry(key, evicted);
      reserve_next_slot(positions_);
      if (cost_bytes <= capacity_bytes_) {
        while (used_bytes_ + cost_bytes > capacity_bytes_) {
          remove_entry(entries_.back().key, evicted);
        }
        entries_.push_front({key, std::move(value), cost_bytes, CacheBudget::read_use_time()});
        positions_.emplace(key, entries_.begin());
        used_bytes_ += cost_bytes;
        budget_.add_used_bytes(cost_bytes);
      }
      publish_oldest_use_time();
    }

    void erase(const Key& key) {
      CacheBudget::Values evicted;
      const std::scoped_lock lock(mutex_);
      remove_entry(key, evicted);
      publish_oldest_use_time();
    }

    void evict_oldest(uint64_t byte_count, CacheBudget::Values& evicted) override {
      const std::scoped_lock lock(mutex_);
      const uint64_t target_bytes = used_bytes_ - std::min(used_bytes_, byte_count);
      while (used_bytes_ > target_bytes) {
        remove_entry(entries_.back().key, evicted);
      }
      publish_oldest_use_time();
    }

   private:
    struct Entry {
      Key key;
      ValuePointer value;
      uint64_t cost_bytes;
      uint64_t use_time;
    };

    void remove_entry(const Key& key, CacheBudget::Values& evicted) {
      if (const auto position = positions_.find(key); position != positions_.end()) {
        const auto entry = position->second;
        evicted.push_back(std::move(entry->value));  // First, because only this can throw.
        used_bytes_ -= entry->cost_bytes;
        budget_.remove_used_bytes(entry->cost_bytes);
        positions_.erase(position);
        entries_.erase(entry);
      }
    }

    void publish_oldest_use_time() {
      oldest_use_time.store(entries_.empty() ? kEmpty : entries_.back().use_time,
                            std::memory_order_relaxed);
    }

    const uint64_t capacity_bytes_;
    CacheBudget& budget_;
    std::mutex mutex_;          // Guards the fields below.
    std::list<Entry> entries_;  // Most recently used first.
    absl::flat_hash_map<Key, typename std::list<Entry>::iterator> positions_;
    uint64_t used_bytes_ = 0;
  };

  // The hash table uses the low bits of the same hash.
  Shard& get_shard(const Key& key) {
    return shards_[(absl::Hash<Key>()(key) >> 48) % shards_.size()];
  }

  CacheBudget& budget_;
  std::deque<Shard> shards_;
};

}  // namespace weir
