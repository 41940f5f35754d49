#pragma once

#include <memory>

#include "util/bytes.h"

namespace weir {

// Reuses large buffers, since a new one costs a page fault for every 4 KiB. Thread-safe.
class BufferPool {
 public:
  // The buffers that are not in use have a capacity of at most `max_unused_bytes` in all.
  explicit BufferPool(uint64_t max_unused_bytes);

  // Returns an empty buffer, which goes back to the pool with its last reference. It may outlive
  // the pool.
  std::shared_ptr<Bytes> take_buffer();

 private:
  struct State;
  struct Lease;

  const std::shared_ptr<State> state_;
};

}  // namespace weir
