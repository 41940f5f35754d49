#include "replication/rejoin/rejoin_controller.h"

#include <gmock/gmock.h>

namespace weir::replication {
namespace {

RejoinController begin_without_marker(const std::string& name, uint64_t last_index) {
  RejoinController controller(name);
  controller.begin({.position = {2, last_index}, .file_identities = {name}}, std::nullopt, true);
  return controller;
}

VoterReports make_poll(const VoterReport& first, const VoterReport& second) {
  return {.reports = {first, second}, .majority = 2};
}

// The simulation found this schedule once in 200,000, when rule 2 needed no claim.
TEST(RejoinController, CountsAVoterThatIsAboutToStartOnAnOutdatedPoll) {
  const VoterReport outdated_a = begin_without_marker("a", 24).get_report();
  const VoterReport current_a = begin_without_marker("a", 25).get_report();
  RejoinController rolled_back_b = begin_without_marker("b", 24);
  RejoinController c = begin_without_marker("c", 24);

  EXPECT_EQ(c.decide(make_poll(outdated_a, rolled_back_b.get_report())).action, StartAction::claim);
  EXPECT_EQ(rolled_back_b.decide(make_poll(current_a, c.get_report())).action, StartAction::wait);
}

TEST(RejoinController, RefusesToStartWhenEveryDiskIsBehindAMarker) {
  RejoinController a("a");
  a.begin({.position = {2, 10}, .file_identities = {"a"}}, ContinuityMarker{"a", {2, 20}, 20},
          true);
  const StartDecision decision = a.decide(make_poll(begin_without_marker("b", 10).get_report(),
                                                    begin_without_marker("c", 9).get_report()));
  EXPECT_EQ(decision.action, StartAction::wait);
  EXPECT_THAT(decision.reason, testing::HasSubstr("weir-server recover"));
}

TEST(RejoinController, StopsAndWritesNoMarkerIfTheDiskIsSwappedWhileTheMemberRuns) {
  RejoinController a("a");
  a.begin({.position = {2, 10}, .file_identities = {"file"}}, ContinuityMarker{"file", {2, 10}},
          true);
  ASSERT_TRUE(a.is_trusted());
  a.observe({.position = {2, 5}, .file_identities = {"copy"}}, true);
  EXPECT_TRUE(a.should_stop(Milliseconds(0)));
  EXPECT_FALSE(a.get_marker());
}

}  // namespace
}  // namespace weir::replication
