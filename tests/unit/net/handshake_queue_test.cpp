#include "net/server/handshake_queue.h"

#include <gtest/gtest.h>

#include <optional>
#include <thread>

namespace weir::net {
namespace {

TEST(HandshakeQueueTest, TheWaitForAnEmptyQueueEndsWithTheLastWaiterOrAtItsDeadline) {
  HandshakeQueue queue(1);
  std::optional<HandshakeQueue::Slot> first(std::in_place, queue);
  const std::jthread second([&] { const HandshakeQueue::Slot slot(queue); });
  while (queue.get_waiter_count() == 0) {
    std::this_thread::yield();
  }
  queue.wait_until_empty(get_deadline_after(Milliseconds(1)));
  EXPECT_EQ(queue.get_waiter_count(), 1);

  first.reset();
  queue.wait_until_empty(get_deadline_after(std::chrono::minutes(1)));
  EXPECT_EQ(queue.get_waiter_count(), 0);
}

}  // namespace
}  // namespace weir::net
