#include "server/submit/branch_holds.h"

#include <gtest/gtest.h>

#include <future>

namespace weir::server {
namespace {

using namespace std::chrono_literals;

TEST(BranchHolds, DelaysOnlyItsBranchUntilItEnds) {
  BranchHolds holds;
  holds.set_hold(1, "refs/heads/main", BranchHolds::kMaxDuration);
  auto push = std::async(std::launch::async, [&] { holds.wait_for_release(1, "refs/heads/main"); });
  holds.wait_for_release(1, "refs/heads/other");
  holds.wait_for_release(2, "refs/heads/main");
  EXPECT_EQ(push.wait_for(10ms), std::future_status::timeout);

  holds.set_hold(1, "refs/heads/main", 1ms);

  EXPECT_EQ(push.wait_for(BranchHolds::kMaxDuration / 2), std::future_status::ready);
}

}  // namespace
}  // namespace weir::server
