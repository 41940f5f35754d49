#include "net/server/handshake_queue.h"

#include "platform/threads.h"

namespace weir::net {

HandshakeQueue::Slot::Slot(HandshakeQueue& queue) : queue_(queue) {
  std::unique_lock lock(queue.mutex_);
  ++queue.waiter_count_;
  queue.slot_released_.wait(lock, [&] { return queue.free_slot_count_ > 0; });
  --queue.free_slot_count_;
  if (--queue.waiter_count_ == 0) {
    queue.emptied_.notify_all();
  }
}

HandshakeQueue::Slot::~Slot() {
  const std::scoped_lock lock(queue_.mutex_);
  ++queue_.free_slot_count_;
  queue_.slot_released_.notify_one();
}

HandshakeQueue& HandshakeQueue::get_instance() {
  static HandshakeQueue queue(get_core_count());
  return queue;
}

size_t HandshakeQueue::get_waiter_count() const {
  const std::scoped_lock lock(mutex_);
  return waiter_count_;
}

void HandshakeQueue::wait_until_empty(Deadline deadline) const {
  std::unique_lock lock(mutex_);
  emptied_.wait_until(lock, deadline, [&] { return waiter_count_ == 0; });
}

}  // namespace weir::net
