#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/icl/interval_set.hpp>
#include <list>
#include <mutex>

#include "platform/file.h"

namespace weir::server {

// A bounded cache of byte ranges of immutable blocks. It evicts the least recently used block, and
// survives a restart. Nothing is synced or checksummed, so the caller verifies what it reads. Any
// failure of the disk is a miss. Thread-safe.
//
// A block is one sparse file, named by the format version and its key. Cached bytes lie at their
// own offsets. From kBlockBytes on, the file lists their ranges as pairs of 32-bit offsets.
class DiskCache {
 public:
  static constexpr uint32_t kBlockBytes = kMebibyte;
  using ByteSet =
      boost::icl::interval_set<uint32_t, std::less, boost::icl::right_open_interval<uint32_t>>;
  using Interval = ByteSet::interval_type;

  // Creates `directory`, or adopts the files in it.
  DiskCache(Path directory, uint64_t capacity_bytes);

  // A key must be usable in a file name.
  ByteSet get_cached_bytes(const std::string& key);
  bool has_range(const std::string& key, Interval range);
  // Returns false unless all of the range is cached.
  bool try_read(const std::string& key, uint32_t offset, MutableByteView buffer);
  void write(const std::string& key, uint32_t offset, ByteView data);
  void erase(const std::string& key);
  std::vector<std::string> list_keys() const;

  uint64_t get_used_bytes() const;
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

 private:
  struct Block {
    std::string key;
    uint64_t serial_number = 0;  // Tells it from an evicted block with the same key.
    uint64_t cost_bytes = 0;
    bool is_loaded = false;  // An adopted block's list of ranges is read at its first use.
    ByteSet cached_bytes;
    uint64_t listed_range_count = 0;
  };

  Path get_path(const std::string& key) const;

  // These require `mutex_`.
  // Marks the block as used. Returns null if there is none.
  Block* touch_block(const std::string& key);
  Block& add_block(const std::string& key);
  void load_ranges(Block& block) const;
  // May evict `block` too.
  void set_cost(Block& block, uint64_t cost_bytes);
  void remove_block(const std::string& key);

  const Path directory_;
  const uint64_t capacity_bytes_;
  mutable std::mutex mutex_;  // Guards the fields below, and the creation and removal of files.
  std::list<Block> blocks_;   // Most recently used first.
  absl::flat_hash_map<std::string, std::list<Block>::iterator> positions_;
  uint64_t used_bytes_ = 0;
  uint64_t last_serial_number_ = 0;
};

}  // namespace weir::server
