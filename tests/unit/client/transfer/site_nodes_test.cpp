#include "client/transport/site_nodes.h"

#include <gmock/gmock.h>

#include "client/transport/retry_policy.h"

namespace weir::client {
namespace {

using namespace std::chrono_literals;

TEST(SiteNodes, AreExclusiveUntilAllHaveFailedForTheSiteWait) {
  SiteNodes site({1, 2}, /*failure_time=*/0);
  site.record_failure(0, 100);
  site.record_failure(1, 100);
  EXPECT_TRUE(site.is_exclusive(1000));

  site.record_failure(2, 200);
  site.record_failure(1, 220);
  EXPECT_TRUE(site.is_exclusive(229));
  EXPECT_FALSE(site.is_exclusive(230));
  EXPECT_FALSE(site.is_exclusive(199));

  site.record_response(0);
  EXPECT_FALSE(site.is_exclusive(230));
  site.record_response(2);
  EXPECT_TRUE(site.is_exclusive(230));
}

TEST(SiteNodes, AreNotExclusiveIfThereAreNoneOrAnEarlierCommandFoundThemDown) {
  EXPECT_FALSE(SiteNodes().is_exclusive(100));
  EXPECT_FALSE(SiteNodes({1}, /*failure_time=*/50).is_exclusive(100));
}

TEST(SiteWait, OutlastsRefusedConnectionsButNotAWrongAnswer) {
  RetryPolicy policy(10min);
  for (int round = 0; round < 10; ++round) {
    policy.record_failure(0, Error(ErrorCode::unavailable, "refused"), FailureKind::unreachable);
    policy.finish_site_round();
  }
  EXPECT_TRUE(policy.may_wait_for_site());
  policy.record_failure(0, Error(ErrorCode::corruption, "damaged"), FailureKind::failed);
  EXPECT_FALSE(policy.may_wait_for_site());
}

TEST(SiteWait, IncludesAStallAndLeavesHalfOfTheTimeoutToOtherSites) {
  RetryPolicy policy(20s);
  policy.record_failure(0, Error(ErrorCode::unavailable, "stalled"), FailureKind::failed, 11s);
  EXPECT_FALSE(policy.may_wait_for_site());
}

TEST(OfflineSite, EndsARequestUnlessAnotherNodeAnswers) {
  const Error offline(ErrorCode::unavailable, "offline");
  RetryPolicy policy(10min);
  policy.record_failure(0, offline, FailureKind::offline);
  policy.record_failure(1, Error(ErrorCode::overloaded, "busy"), FailureKind::failed);
  policy.finish_round();

  policy.record_failure(0, offline, FailureKind::offline);
  policy.record_failure(1, Error(ErrorCode::unavailable, "timeout"), FailureKind::silent);
  EXPECT_THAT([&] { policy.finish_round(); },
              testing::ThrowsMessage<Error>(testing::StrEq("offline")));
}

}  // namespace
}  // namespace weir::client
