#include "replication/peer/clock_estimator.h"

#include <gtest/gtest.h>

namespace weir::replication {
namespace {

using namespace std::chrono_literals;

// Three voters. The right offset is zero.
class ClockEstimatorTest : public testing::Test {
 protected:
  Milliseconds record(std::vector<Milliseconds> walls, std::vector<Milliseconds> estimates = {}) {
    now += 1s;
    estimator.record_sample(now, {3, std::move(walls), std::move(estimates)});
    return estimator.get_offset().value_or(Milliseconds::max());
  }

  Clock::time_point now;
  ClockEstimator estimator;
};

TEST_F(ClockEstimatorTest, IgnoresAMajorityOfWrongClocksForADay) {
  EXPECT_EQ(record({0s, 0s, 0s}), 0s);
  EXPECT_EQ(record({0s, 1000h, 1000h}), 0s);
  EXPECT_EQ(record({1000h, 1000h}), 0s) << "the right voter is down";
  EXPECT_EQ(record({0s, -1000h, -1000h}), 0s);
  now += 25h;
  EXPECT_EQ(record({0s, 1000h, 1000h}), 1000h);
}

TEST_F(ClockEstimatorTest, FollowsWhenAllClocksMove) {
  EXPECT_EQ(record({-1h, -1h, -1h}), -1h);
  EXPECT_EQ(record({0s, 0s, 0s}), 0s);
}

TEST_F(ClockEstimatorTest, RestartedNodeTakesTheEstimateOfTheOthers) {
  EXPECT_EQ(record({0s, 1000h, 1000h}, {0s}), 0s);
}

TEST_F(ClockEstimatorTest, TwoClocksThatDisagreeEstablishNothing) {
  record({-12h, 0s});
  EXPECT_FALSE(estimator.is_established());
  EXPECT_EQ(estimator.get_max_offset(), 0s);
  EXPECT_EQ(record({-12h, 0s, 0s}), 0s);
}

TEST_F(ClockEstimatorTest, HalfOfAllClocksEstablishesNothing) {
  estimator.record_sample(now, {2, {-12h, 0s}});
  EXPECT_FALSE(estimator.is_established());
  EXPECT_EQ(estimator.get_max_offset(), 0s);
}

TEST_F(ClockEstimatorTest, OneSlowClockOfTwoNeverMovesTheTime) {
  record({0s, 0s, 0s});
  for (Milliseconds offset = 0s; offset > -20s; offset -= 1s) {
    EXPECT_EQ(record({offset, 0s}), 0s);
  }
  now += 25h;
  EXPECT_EQ(record({-12h, 0s}), 0s);
}

TEST_F(ClockEstimatorTest, RestartedNodeIgnoresAnEstimateThatStoodStill) {
  EXPECT_EQ(record({-1h, 0s, 0s}, {-1h, 0s}), 0s);
}

TEST_F(ClockEstimatorTest, SuspendedNodeCatchesUpWhileAVoterIsDown) {
  EXPECT_EQ(record({-1h, -1h, -1h}), -1h);
  EXPECT_EQ(record({0s, 0s}, {-1h, 0s}), 0s);
}

TEST_F(ClockEstimatorTest, SuspendedNodeCatchesUp) {
  EXPECT_EQ(record({-1h, -1h, -1h}), -1h);
  EXPECT_EQ(record({-1h, 0s, 0s}, {-1h, 0s, 0s}), 0s);
}

}  // namespace
}  // namespace weir::replication
