#include "client/following/follow_schedule.h"

#include <gtest/gtest.h>

#include "git/hasher.h"

namespace weir::client {
namespace {

git::ObjectId make_id(std::string_view text) {
  return git::hash_bytes(git::HashAlgorithm::sha1, text);
}

TEST(FollowScheduleTest, BusyRefIsDeferredAndDelaysNoOtherRef) {
  FollowSchedule schedule;
  const Clock::time_point start = Clock::now();
  schedule.select_values({{"trunk", make_id("1")}}, start);

  std::vector<wire::Ref> refs = schedule.select_values(
      {{"topic", make_id("a")}, {"trunk", make_id("2")}}, start + kFollowPollInterval);
  EXPECT_EQ(refs[0].id, make_id("a"));
  EXPECT_EQ(refs[1].id, make_id("1"));

  refs = schedule.select_values({{"topic", make_id("b")}, {"trunk", make_id("3")}},
                                start + kMinRefFetchInterval);
  EXPECT_EQ(refs[0].id, make_id("a"));
  EXPECT_EQ(refs[1].id, make_id("3"));
}

TEST(FollowScheduleTest, AChangeStartsARoundOnlyIfItsRefIsDue) {
  FollowSchedule schedule;
  const Clock::time_point start_time = Clock::now();
  schedule.select_values({{.name = "refs/heads/main"}}, start_time);
  EXPECT_FALSE(schedule.is_due("refs/heads/main", start_time + kMinRefFetchInterval / 2));
  EXPECT_TRUE(schedule.is_due("refs/heads/main", start_time + kMinRefFetchInterval));
  EXPECT_TRUE(schedule.is_due("refs/heads/new", start_time));
}

TEST(FollowScheduleTest, QuietRefIsFetchedAtOnce) {
  FollowSchedule schedule;
  const Clock::time_point start = Clock::now();
  schedule.select_values({{"trunk", make_id("1")}}, start);
  schedule.select_values({{"trunk", make_id("1")}}, start + kMinRefFetchInterval);

  const std::vector<wire::Ref> refs = schedule.select_values(
      {{"trunk", make_id("2")}}, start + kMinRefFetchInterval + kFollowPollInterval);

  EXPECT_EQ(refs[0].id, make_id("2"));
}

}  // namespace
}  // namespace weir::client
