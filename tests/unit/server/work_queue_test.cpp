#include "server/durability/work_queue.h"

#include <latch>

#include "support/data_limit.h"

namespace weir::server {
namespace {

using WorkQueueTest = DataLimitTest;

TEST_F(WorkQueueTest, StacksDoNotCountAsData) {
  constexpr size_t kThreadCount = 32;
  std::latch started(kThreadCount + 1);
  WorkQueue queue(kThreadCount, kThreadCount);
  const uint64_t initial_bytes = read_data_bytes();
  for (size_t index = 0; index < kThreadCount; ++index) {
    ASSERT_TRUE(queue.try_add_task([&] { started.arrive_and_wait(); }));
  }
  started.arrive_and_wait();
  EXPECT_LT(read_data_bytes(), initial_bytes + (kThreadCount * 4 * kMebibyte));
}

}  // namespace
}  // namespace weir::server
