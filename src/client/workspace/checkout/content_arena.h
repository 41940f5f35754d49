#pragma once

#include <atomic>
#include <optional>

#include "util/bytes.h"

namespace weir::client {

// Holds blobs between their download and their checkout, so that they are not inflated twice.
// It is one mapping, whose pages are committed as they are used. Thread-safe.
class ContentArena {
 public:
  explicit ContentArena(uint64_t capacity_bytes);
  ContentArena(ContentArena&&) = delete;
  ~ContentArena();

  // Returns a copy that lives as long as the arena, or nullopt if it does not fit.
  std::optional<ByteView> try_copy(ByteView content);

 private:
  MutableByteView memory_;  // Empty if the mapping failed.
  std::atomic<uint64_t> used_bytes_ = 0;
};

}  // namespace weir::client
