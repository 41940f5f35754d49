#pragma once

#include <condition_variable>
#include <mutex>

#include "util/clock.h"

namespace weir::net {

// The first step of a TLS handshake takes up to 5 ms of CPU. If thousands of them shared the cores,
// all would end together, after their clients have given up. So they take turns. Thread-safe.
class HandshakeQueue {
 public:
  // Waits for its turn, and holds it until its destruction.
  class Slot {
   public:
    explicit Slot(HandshakeQueue& queue);
    Slot(Slot&&) = delete;
    ~Slot();

   private:
    HandshakeQueue& queue_;
  };

  // The queue of this process, with one slot for each core.
  static HandshakeQueue& get_instance();

  explicit HandshakeQueue(size_t slot_count) : free_slot_count_(slot_count) {}

  size_t get_waiter_count() const;
  // Returns once no handshake waits for a slot, or at `deadline`.
  void wait_until_empty(Deadline deadline) const;

 private:
  mutable std::mutex mutex_;
  std::condition_variable slot_released_;
  mutable std::condition_variable emptied_;
  size_t free_slot_count_;
  size_t waiter_count_ = 0;
};

}  // namespace weir::net
