#include "replication/log/recent_latency.h"

#include <gtest/gtest.h>

namespace weir::replication {
namespace {

TEST(RecentLatency, LeavesTimeForEachOfTwoSlowCalls) {
  constexpr std::chrono::seconds kLatency{6};
  const Clock::time_point start_time = Clock::now();
  RecentLatency latency;
  latency.record_success(start_time - kLatency);
  EXPECT_GT(latency.extend_deadline(start_time, /*call_count=*/2), start_time + 2 * kLatency);
}

}  // namespace
}  // namespace weir::replication
