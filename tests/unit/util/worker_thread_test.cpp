#include <gtest/gtest.h>

#include <fstream>
#include <latch>
#include <string>

#include "util/bytes.h"
#include "util/ordered_stages.h"
#include "util/threads.h"

namespace weir {
namespace {

constexpr size_t kThreadCount = 64;
// Stacks that count as data would take 8 MiB each.
constexpr uint64_t kMaxDataBytes = kThreadCount * 4 * kMebibyte;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#elif defined(__has_feature)
constexpr bool kIsSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
constexpr bool kIsSanitized = false;
#endif

class WorkerThreadTest : public testing::Test {
  void SetUp() override {
    if (kIsSanitized) {
      GTEST_SKIP() << "a sanitizer's shadow memory counts as data";
    }
  }
};

// Returns what counts against RLIMIT_DATA.
uint64_t read_data_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmData:";) {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * kKibibyte;
}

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

}  // namespace
}  // namespace weir
