#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>

#include "util/file.h"

namespace weir::server {

// A bounded cache of immutable values, one file each, that evicts the least recently used and
// survives a restart. Files are not synced. Any failure of the disk is a miss. Thread-safe.
//
// A file is named by a hash of its key, and holds a format version, a checksum and the value.
class DiskCache {
 public:
  // Creates `directory`, or adopts the files in it.
  DiskCache(Path directory, uint64_t capacity_bytes);

  bool contains(ByteView key) const;
  // Verifies the checksum.
  std::optional<Bytes> find(ByteView key);
  // Fills `buffer` from `offset` of the value, unverified. Returns false on a miss.
  bool read_range(ByteView key, uint64_t offset, MutableByteView buffer);

  // Replaces any value under `key`.
  void insert(ByteView key, ByteView value);
  void erase(ByteView key);

  uint64_t get_used_bytes() const;

 private:
  struct Entry {
    std::string file_name;
    uint64_t cost_bytes = 0;
  };

  // Marks the entry as used. Returns false if there is none.
  bool touch_entry(const std::string& file_name);
  // The caller of these holds `mutex_`.
  void add_entry(const std::string& file_name, uint64_t file_size);
  void remove_entry(const std::string& file_name);

  const Path directory_;
  const uint64_t capacity_bytes_;
  mutable std::mutex mutex_;  // Guards the fields below, and renames and removals of their files.
  std::list<Entry> entries_;  // Most recently used first.
  absl::flat_hash_map<std::string, std::list<Entry>::iterator> positions_;
  uint64_t used_bytes_ = 0;
};

}  // namespace weir::server
