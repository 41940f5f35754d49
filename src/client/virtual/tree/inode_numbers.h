#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace weir::client {

// Maps the 64-bit inode keys of nodes to the numbers that stat(2) shows. These have 32 bits, or
// programs without large-file support would get EOVERFLOW. They are distinct, or a compiler would
// take two headers for one. Not thread-safe.
//
// A number is the odd low half of its key, which a generated index has too. Only after a collision
// is it an even number, and Git then reads that file once to refresh its stat data.
class InodeNumbers {
 public:
  // Returns the same number for `key` until remove_unless() drops it.
  uint32_t assign_number(uint64_t key) {
    auto number = static_cast<uint32_t>(key);
    while (number == 0 || keys_.try_emplace(number, key).first->second != key) {
      number = (number | 1) + 1;
    }
    return number;
  }

  // Frees each number for which `is_used` returns false.
  template <typename Predicate>
  void remove_unless(Predicate&& is_used) {
    absl::erase_if(keys_, [&](const auto& entry) { return !is_used(entry.first); });
    keys_.rehash(0);
  }

  size_t get_count() const { return keys_.size(); }

 private:
  absl::flat_hash_map<uint32_t, uint64_t> keys_;
};

}  // namespace weir::client
