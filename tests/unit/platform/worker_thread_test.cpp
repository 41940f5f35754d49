#include <gtest/gtest.h>

#include <latch>
#include <list>

#include "platform/ordered_stages.h"
#include "platform/threads.h"
#include "support/data_limit.h"

namespace weir {
namespace {

constexpr size_t kThreadCount = 64;
// Stacks that count as data would take 8 MiB each.
constexpr uint64_t kMaxDataBytes = kThreadCount * 4 * kMebibyte;

using WorkerThreadTest = DataLimitTest;

TEST_F(WorkerThreadTest, StacksOfRunOnThreadsDoNotCountAsData) {
  const uint64_t initial_bytes = read_data_bytes();
  std::latch started(kThreadCount);
  std::latch measured(kThreadCount);
  run_on_threads(kThreadCount, kThreadCount, [&](size_t index) {
    started.arrive_and_wait();
    if (index == 0) {
      EXPECT_LT(read_data_bytes(), initial_bytes + kMaxDataBytes);
    }
    measured.arrive_and_wait();
  });
}

TEST_F(WorkerThreadTest, StacksOfOrderedStagesDoNotCountAsData) {
  const uint64_t initial_bytes = read_data_bytes();
  const OrderedStages stages(kThreadCount, [](size_t) {}, {});
  EXPECT_LT(read_data_bytes(), initial_bytes + kMaxDataBytes);
}

TEST_F(WorkerThreadTest, StacksOfPeriodicTasksDoNotCountAsData) {
  const uint64_t initial_bytes = read_data_bytes();
  std::list<PeriodicTask> tasks;
  while (tasks.size() < kThreadCount) {
    tasks.emplace_back("idle", std::chrono::hours(1), [](const std::stop_token&) {});
  }
  EXPECT_LT(read_data_bytes(), initial_bytes + kMaxDataBytes);
}

}  // namespace
}  // namespace weir
