#include "client/transport/hedge_policy.h"

#include <gtest/gtest.h>

namespace weir::client {
namespace {

using std::chrono::seconds;

TEST(HedgePolicyTest, ProgressPostponesAHedgeUntilSlicesHaveAUsualDuration) {
  HedgePolicy policy;
  const Clock::time_point start;
  const Clock::time_point progress = start + seconds(20);
  EXPECT_EQ(policy.get_due_time({start, progress, true}), start + seconds(21));

  policy.record_slice(seconds(2));
  EXPECT_EQ(policy.get_due_time({start, progress, true}), start + seconds(12));
  EXPECT_EQ(policy.get_due_time({start, progress, false}), start + seconds(21));
}

TEST(HedgePolicyTest, ASliceOnABusyNodeIsHedgedDespiteProgress) {
  const Clock::time_point start;
  EXPECT_EQ(HedgePolicy().get_due_time({start, start + seconds(20), true, true}),
            start + Milliseconds(500));
}

}  // namespace
}  // namespace weir::client
