#include <gmock/gmock.h>

#include "replication/rejoin/resume_check.h"

namespace weir::replication {
namespace {

using testing::HasSubstr;

VoterReport make_report(std::string name, uint64_t last_index) {
  return {.name = std::move(name), .position = {2, last_index}, .has_log = true};
}

// Voter a has the latest log of three, and has published its claim.
class StartDecisionTest : public testing::Test {
 protected:
  StartDecisionTest() { local_.report.rejoin_state = RejoinState::claiming; }

  StartDecision decide() const { return decide_start(local_, poll_); }
  std::string find_refusal(const ResumeEvidence& evidence = {}) const {
    return find_resume_refusal(local_, evidence, poll_);
  }
  void silence_last_voter() {
    poll_.silent_voter_names.push_back(poll_.reports.back().name);
    poll_.reports.pop_back();
  }

  LocalEvidence local_{.report = make_report("a", 20)};
  VoterReports poll_{.reports = {make_report("b", 10), make_report("c", 10)}, .majority = 2};
};

TEST_F(StartDecisionTest, NamesResumeAndItsConditionWhileAVoterIsSilent) {
  ASSERT_EQ(decide().action, StartAction::start_trusted);
  silence_last_voter();
  EXPECT_EQ(decide().action, StartAction::wait);
  EXPECT_THAT(decide().reason,
              AllOf(HasSubstr("weir-server resume"), HasSubstr("restored from an image")));
  local_.report = {.name = "a"};
  EXPECT_THAT(decide().reason, Not(HasSubstr("resume")));
}

TEST_F(StartDecisionTest, NeverComparesALogOfAnEarlierHistory) {
  local_.history.has_log_of_earlier_history = true;
  EXPECT_EQ(decide().action, StartAction::archive_log);
  poll_.reports[0].has_quorum = true;
  EXPECT_EQ(decide().action, StartAction::request_replacement);
  local_.history = {.is_log_history_unknown = true};
  EXPECT_EQ(decide().action, StartAction::request_replacement);
}

TEST_F(StartDecisionTest, DiscardsAMarkerOfAnEarlierHistoryOnlyWithoutALog) {
  local_.history.has_marker_of_earlier_history = true;
  EXPECT_EQ(decide().action, StartAction::start_trusted);
  local_.report = {.name = "a"};
  EXPECT_EQ(decide().action, StartAction::discard_marker);
}

TEST_F(StartDecisionTest, JoinsNoClusterFromBeforeAKnownRecovery) {
  local_.report = {.name = "a"};
  poll_.reports[0].has_quorum = true;
  ASSERT_EQ(decide().action, StartAction::request_replacement);
  local_.history.later_recovery = "a later recovery";
  EXPECT_EQ(decide().action, StartAction::wait);
}

TEST_F(StartDecisionTest, FoundsNoClusterOverAnEarlierOne) {
  local_ = {.report = {.name = "a"}};
  poll_.reports = {{.name = "b"}, {.name = "c"}};
  EXPECT_EQ(decide().action, StartAction::claim);
  local_.history.founding_refusal = "an earlier cluster";
  EXPECT_EQ(decide().action, StartAction::wait);
  EXPECT_EQ(decide().reason, "an earlier cluster");
}

TEST_F(StartDecisionTest, StartsNoMemberOnALogThatWasRolledBack) {
  local_.history.rollback_evidence = "rolled back";
  EXPECT_EQ(decide().action, StartAction::wait);
}

TEST_F(StartDecisionTest, RefusesToResumeOnEachEvidenceOfTheOwnFiles) {
  silence_last_voter();
  ASSERT_EQ(find_refusal(), "");
  for (const auto field :
       {&ResumeEvidence::lacks_applied_entry, &ResumeEvidence::lacks_recorded_entry,
        &ResumeEvidence::has_record_of_later_history, &ResumeEvidence::is_membership_file_copy}) {
    ResumeEvidence evidence;
    evidence.*field = true;
    EXPECT_NE(find_refusal(evidence), "");
  }
  EXPECT_NE(find_refusal({.later_edge_name = "edge1"}), "");
  for (const auto field : {&LocalEvidence::is_joining, &LocalEvidence::is_disk_suspect,
                           &LocalEvidence::is_behind_marker}) {
    local_.*field = true;
    EXPECT_NE(find_refusal(), "");
    local_.*field = false;
  }
  local_.history.has_log_of_earlier_history = true;
  EXPECT_THAT(find_refusal(), HasSubstr("recovered"));
}

TEST_F(StartDecisionTest, ResumesOnALaggingLogUnlessAMajorityLacksACommittedEntry) {
  silence_last_voter();
  poll_.reports[0] = make_report("b", 30);
  poll_.reports[0].known_commit_index = 30;
  EXPECT_EQ(find_refusal(), "");
  poll_.reports[0].known_commit_index = 31;
  EXPECT_THAT(find_refusal(), HasSubstr("old image"));
}

}  // namespace
}  // namespace weir::replication
