#pragma once

#include <atomic>
#include <optional>

#include "platform/reserved_memory.h"

namespace weir::client {

// Holds blobs between their download and their checkout, so that they are not inflated twice.
// It is one mapping, whose pages are committed as they are used. Thread-safe.
class ContentArena {
 public:
  explicit ContentArena(uint64_t capacity_bytes) : memory_(capacity_bytes) {}

  // Returns a copy that lives as long as the arena, or nullopt if it does not fit.
  std::optional<ByteView> try_copy(ByteView content);

 private:
  ReservedMemory memory_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

}  // namespace weir::client
