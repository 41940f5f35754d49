#include <gmock/gmock.h>

#include "client/swarm/settings.h"
#include "client/swarm/source_policy.h"

namespace weir::client {
namespace {

using testing::ElementsAre;
using namespace std::chrono_literals;

class SourcePolicyTest : public testing::Test {
 protected:
  SourcePolicy::Round plan_round(Clock::duration elapsed, uint32_t depth = 1, bool is_bulk = true) {
    return policy_.plan_round({{"parent", "alternate"}, depth, is_bulk, start_}, runnable_count_,
                              start_ + elapsed);
  }

  const Clock::time_point start_ = Clock::now();
  size_t runnable_count_ = 1;
  SourcePolicy policy_;
};

TEST_F(SourcePolicyTest, AFailedHostIsSkippedForAWhile) {
  policy_.record_failure("parent", start_);
  EXPECT_THAT(plan_round(0s).source_indexes, ElementsAre(1));
  policy_.record_failure("alternate", start_);
  EXPECT_FALSE(plan_round(0s).waits);
  EXPECT_THAT(plan_round(1min).source_indexes, ElementsAre(0, 1));
}

TEST_F(SourcePolicyTest, ALaggingParentIsAskedLast) {
  policy_.record_lag("parent", start_);
  EXPECT_THAT(plan_round(1s).source_indexes, ElementsAre(1, 0));
}

TEST_F(SourcePolicyTest, ASmallTransferWaitsLongerBeforeItConnectsToAlternates) {
  EXPECT_THAT(plan_round(1s, 1, /*is_bulk=*/true).source_indexes, ElementsAre(0, 1));
  EXPECT_THAT(plan_round(1s, 1, /*is_bulk=*/false).source_indexes, ElementsAre(0));
  EXPECT_THAT(plan_round(2s, 1, /*is_bulk=*/false).source_indexes, ElementsAre(0, 1));
  EXPECT_THAT(plan_round(2s, 2, /*is_bulk=*/false).source_indexes, ElementsAre(0));
}

TEST_F(SourcePolicyTest, TimeoutForASilentSourceGrowsWithTheDepthInTheTree) {
  policy_.record_pending("parent", start_);
  policy_.record_pending("alternate", start_);
  EXPECT_TRUE(plan_round(1s).waits);
  EXPECT_FALSE(plan_round(4700ms).waits);
  EXPECT_TRUE(plan_round(4700ms, 2).waits);
  policy_.record_delivery("alternate");
  EXPECT_TRUE(plan_round(4700ms).waits);
  EXPECT_THAT(plan_round(4700ms).source_indexes, ElementsAre(1, 0));
}

TEST_F(SourcePolicyTest, BoundsGrowOnAnOverloadedHost) {
  EXPECT_FALSE(plan_round(10s).waits);
  runnable_count_ = 16;
  EXPECT_EQ(plan_round(0s).scale, 3);
  EXPECT_THAT(plan_round(1s).source_indexes, ElementsAre(0));
  EXPECT_THAT(plan_round(1500ms).source_indexes, ElementsAre(0, 1));
  EXPECT_TRUE(plan_round(10s).waits);
  runnable_count_ = 1000;
  EXPECT_EQ(plan_round(0s).scale, 4);
}

TEST_F(SourcePolicyTest, LostHostsAndALostTrackerDoNotDelayTheDetectionOfOthers) {
  policy_.record_claim(2s);
  for (int host = 0; host < 20; ++host) {
    policy_.record_failure(std::to_string(host), start_);
  }
  EXPECT_EQ(plan_round(0s).scale, 1);
  EXPECT_TRUE(plan_round(10s).waits) << "slow nodes are spared";
}

TEST_F(SourcePolicyTest, NoPieceIsAwaitedWithoutBound) {
  EXPECT_FALSE(plan_round(10s, UINT32_MAX).waits);
}

TEST(SiteTest, MatchesByPrefix) {
  const Site site{
      .networks = {net::IpNetwork::parse("10.128.0.0/9"), net::IpNetwork::parse("fd00::/8")}};
  for (const char* address : {"10.128.0.1", "10.255.255.255", "fd12::1"}) {
    EXPECT_TRUE(site.contains(address)) << address;
  }
  for (const char* address : {"10.127.255.255", "fe80::1", "::ffff:10.128.0.1", "host", ""}) {
    EXPECT_FALSE(site.contains(address)) << address;
  }
}

}  // namespace
}  // namespace weir::client
