#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <list>
#include <memory>
#include <mutex>
#include <vector>

namespace weir {

// A thread-safe cache of immutable values, bounded by the sum of the costs given to insert().
// Each shard has an equal part of the capacity; a value that costs more than a shard is not kept.
template <typename Key, typename Value>
class LruCache {
 public:
  using ValuePointer = std::shared_ptr<const Value>;

  explicit LruCache(uint64_t capacity_bytes, size_t shard_count = 16)
      : shard_capacity_bytes_(capacity_bytes / shard_count), shards_(shard_count) {}

  // Returns null on a miss.
  ValuePointer find(const Key& key) {
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    const auto position = shard.positions.find(key);
    if (position == shard.positions.end()) {
      return nullptr;
    }
    shard.entries.splice(shard.entries.begin(), shard.entries, position->second);
    return position->second->value;
  }

  // Replaces any value under `key`.
  void insert(const Key& key, ValuePointer value, uint64_t cost_bytes) {
    cost_bytes += kEntryOverheadBytes;
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    shard.erase(key);
    if (cost_bytes > shard_capacity_bytes_) {
      return;
    }
    while (shard.used_bytes + cost_bytes > shard_capacity_bytes_) {
      shard.erase(shard.entries.back().key);
    }
    shard.entries.push_front({key, std::move(value), cost_bytes});
    shard.positions.emplace(key, shard.entries.begin());
    shard.used_bytes += cost_bytes;
  }

  void erase(const Key& key) {
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    shard.erase(key);
  }

 private:
  static constexpr uint64_t kEntryOverheadBytes = 2 * sizeof(Key) + sizeof(Value) + 96;

  struct Entry {
    Key key;
    ValuePointer value;
    uint64_t cost_bytes;
  };

  struct Shard {
    void erase(const Key& key) {
      if (auto position = positions.extract(key)) {
        used_bytes -= position.mapped()->cost_bytes;
        entries.erase(position.mapped());
      }
    }

    std::mutex mutex;
    std::list<Entry> entries;  // Most recently used first.
    absl::flat_hash_map<Key, typename std::list<Entry>::iterator> positions;
    uint64_t used_bytes = 0;
  };

  // The hash table uses the low bits of the same hash.
  Shard& get_shard(const Key& key) {
    return shards_[(absl::Hash<Key>()(key) >> 48) % shards_.size()];
  }

  const uint64_t shard_capacity_bytes_;
  std::vector<Shard> shards_;
};

}  // namespace weir
