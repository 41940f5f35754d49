#include "replication/log/outage_tracker.h"

#include <gmock/gmock.h>

#include <set>

namespace weir::replication {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::set<int64_t> list_hints(const OutageTracker& tracker, Clock::duration time) {
  std::set<int64_t> hints;
  for (uint64_t random_value = 0; random_value < 100; ++random_value) {
    hints.insert(tracker.get_hint(Clock::time_point(time), random_value).count());
  }
  return hints;
}

TEST(OutageTracker, GrowsTheHintWithJitterUpToItsLimit) {
  OutageTracker tracker;
  tracker.record_failure(Clock::time_point(0s));
  EXPECT_THAT(list_hints(tracker, 7s), ElementsAre(0));
  EXPECT_THAT(list_hints(tracker, 32s), ElementsAre(2, 3, 4));
  for (auto time = 50s; time <= 500s; time += 50s) {
    tracker.record_failure(Clock::time_point(time));
  }
  EXPECT_THAT(list_hints(tracker, 500s), ElementsAre(5, 6, 7, 8, 9, 10));
}

TEST(OutageTracker, ShortensADeadlineOnlyDuringALongOutage) {
  OutageTracker tracker;
  const auto get_timeout = [&](Clock::duration time, Clock::duration timeout) {
    const Clock::time_point now(time);
    return tracker.limit_deadline(now, now + timeout) - now;
  };
  tracker.record_failure(Clock::time_point(0s));
  tracker.record_failure(Clock::time_point(29s));
  EXPECT_EQ(get_timeout(40s, 10s), 10s);
  tracker.record_failure(Clock::time_point(41s));
  EXPECT_EQ(get_timeout(42s, 10s), 2s);
  EXPECT_EQ(get_timeout(42s, 1s), 1s);
  EXPECT_EQ(get_timeout(102s, 10s), 10s);
  tracker.record_success();
  EXPECT_EQ(get_timeout(43s, 10s), 10s);
}

TEST(OutageTracker, BeginsAgainAfterASuccessOrALongPause) {
  OutageTracker tracker;
  tracker.record_failure(Clock::time_point(0s));
  tracker.record_success();
  EXPECT_THAT(list_hints(tracker, 30s), ElementsAre(0));
  tracker.record_failure(Clock::time_point(30s));
  EXPECT_THAT(list_hints(tracker, 31s), ElementsAre(0));
  EXPECT_THAT(list_hints(tracker, 100s), ElementsAre(0));
  tracker.record_failure(Clock::time_point(100s));
  EXPECT_THAT(list_hints(tracker, 101s), ElementsAre(0));
}

}  // namespace
}  // namespace weir::replication
