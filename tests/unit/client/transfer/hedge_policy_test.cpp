#include "client/transport/hedge_policy.h"

#include <gtest/gtest.h>

namespace weir::client {
namespace {

using std::chrono::seconds;

TEST(HedgePolicyTest, ProgressPostponesAHedgeUntilSlicesHaveAUsualDuration) {
  HedgePolicy policy;
  const Clock::time_point start;
  EXPECT_EQ(policy.get_due_time(start, start + seconds(20), true), start + seconds(21));

  policy.record_slice(seconds(2));
  EXPECT_EQ(policy.get_due_time(start, start + seconds(20), true), start + seconds(12));
  EXPECT_EQ(policy.get_due_time(start, start + seconds(20), false), start + seconds(21));
}

}  // namespace
}  // namespace weir::client
