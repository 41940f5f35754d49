#include "replication/peer/degraded_voters.h"

#include <gtest/gtest.h>

namespace weir::replication {
namespace {

using namespace std::chrono_literals;

class DegradedVotersTest : public testing::Test {
 protected:
  // Each round takes a second. Returns whether voter "a" of three is degraded afterwards.
  bool run_rounds(int round_count, const std::map<std::string, Milliseconds>& latencies) {
    for (int round = 0; round < round_count; ++round) {
      now += 1s;
      voters.record_round(now, latencies, 3);
    }
    return voters.contains("a");
  }

  DegradedVoters voters;
  Clock::time_point now;
};

TEST_F(DegradedVotersTest, NeedsALastingSlownessAndEndsWithIt) {
  EXPECT_FALSE(run_rounds(2, {{"a", 300ms}, {"b", 1ms}, {"c", 60ms}}));
  EXPECT_TRUE(run_rounds(1, {{"a", 300ms}, {"b", 1ms}, {"c", 60ms}}));
  EXPECT_FALSE(voters.contains("c"));
  EXPECT_FALSE(run_rounds(1, {{"a", 199ms}, {"b", 1ms}, {"c", 1ms}}));
  EXPECT_FALSE(run_rounds(2, {{"a", 300ms}, {"b", 1ms}, {"c", 1ms}}));
}

TEST_F(DegradedVotersTest, NeedsAHealthierMajority) {
  EXPECT_FALSE(run_rounds(9, {{"a", 1000ms}, {"b", 1ms}}));
  EXPECT_FALSE(run_rounds(9, {{"a", 1000ms}, {"b", 1ms}, {"c", 900ms}}));
  EXPECT_FALSE(run_rounds(9, {{"a", 1000ms}, {"b", 900ms}, {"c", 900ms}}));
}

}  // namespace
}  // namespace weir::replication
