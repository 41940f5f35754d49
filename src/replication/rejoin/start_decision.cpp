#include "replication/rejoin/start_decision.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace weir::replication {
namespace {

bool may_run(const VoterReport& report) {
  return report.rejoin_state == RejoinState::assisting ||
         report.rejoin_state == RejoinState::trusted;
}

// The order in which voters take the slots of rule 4. A later position goes first, because that
// voter is less likely to have been rolled back, and so to have forgotten a term.
bool precedes(const VoterReport& left, const VoterReport& right) {
  return std::tie(left.failed_assist_count, right.position, left.name) <
         std::tie(right.failed_assist_count, left.position, right.name);
}

bool can_assist(const VoterReport& self, const VoterReports& poll, RaftPosition latest) {
  size_t lagging_count = 1;  // This voter, and those that may run or have precedence over it.
  for (const VoterReport& report : poll.reports) {
    const bool has_precedence = report.has_log && precedes(report, self);
    if (report.position < latest &&
        (may_run(report) || report.rejoin_state == RejoinState::claiming || has_precedence)) {
      ++lagging_count;
    }
  }
  return self.has_log && lagging_count < poll.majority;
}

std::string describe_silent_voters(const VoterReport& self, const VoterReports& poll) {
  const std::string cause =
      fmt::format("waiting for {}: with no quorum, every voter must report its log position",
                  fmt::join(poll.silent_voter_names, ", "));
  if (self.position.index == 0) {
    return cause + ". If that cannot happen, see `weir-server recover`";
  }
  return cause +
         ". If that takes too long, run `weir-server resume` on a majority of the voters. It loses "
         "nothing, provided that none of their disks was restored from an image, and that no other "
         "voter was recovered. If no majority "
         "is left, see `weir-server recover`";
}

// Rules 2 and 4. Every voter has reported.
StartDecision decide_with_all_reports(const LocalEvidence& local, const VoterReports& poll,
                                      bool is_most_advanced) {
  const RaftPosition latest = find_latest_position(local.report, poll);
  if (latest.index == 0 && !poll.reports.empty() && !local.history.founding_refusal.empty()) {
    return {StartAction::wait, local.history.founding_refusal};
  }
  // A member that ran on an old log would raise its Raft term above that of the newest disks.
  if (!local.history.rollback_evidence.empty()) {
    return {StartAction::wait, local.history.rollback_evidence};
  }
  if (lacks_committed_entry(local.report, poll)) {
    return {StartAction::wait,
            "no voter has all committed log entries. Stop a voter and restore its newest data "
            "directory, or see `weir-server recover`"};
  }
  if (!is_most_advanced && !can_assist(local.report, poll, latest)) {
    return {StartAction::wait, "waiting for voters with later log positions to form a quorum"};
  }
  if (local.report.rejoin_state != RejoinState::claiming) {
    return {StartAction::claim};
  }
  if (is_most_advanced) {
    return {StartAction::start_trusted, "no voter has a later log position"};
  }
  return {StartAction::start_assisting, "helping the most advanced voter form a quorum", latest};
}

}  // namespace

StartDecision decide_start(const LocalEvidence& local, const VoterReports& poll) {
  if (local.report.rejoin_state == RejoinState::trusted) {
    return {StartAction::start_trusted, "its disk is current"};
  }
  const HistoryEvidence& history = local.history;
  if (!history.later_recovery.empty()) {
    return {StartAction::wait, history.later_recovery};
  }
  const bool has_other_quorum = std::ranges::any_of(poll.reports, &VoterReport::has_quorum);
  // The later history lists this voter, and the position of its log would block the others.
  if (history.has_log_of_earlier_history && !has_other_quorum) {
    return {StartAction::archive_log};
  }
  if (history.has_marker_of_earlier_history && !local.report.has_log) {
    return {StartAction::discard_marker};
  }
  const bool have_all_reported = poll.silent_voter_names.empty();
  const bool is_most_advanced = have_all_reported && !local.is_joining &&
                                local.report.position == find_latest_position(local.report, poll);
  const bool is_log_suspect =
      local.is_disk_suspect || history.has_log_of_earlier_history || history.is_log_history_unknown;
  if (has_other_quorum && (is_log_suspect || !is_most_advanced)) {
    return {StartAction::request_replacement,
            "this voter's log may be incomplete, and the other voters have a quorum"};
  }
  if (!have_all_reported) {
    return {StartAction::wait, describe_silent_voters(local.report, poll)};
  }
  return decide_with_all_reports(local, poll, is_most_advanced);
}

RaftPosition find_latest_position(const VoterReport& own_report, const VoterReports& poll) {
  RaftPosition latest = own_report.position;
  for (const VoterReport& report : poll.reports) {
    latest = std::max(latest, report.position);
  }
  return latest;
}

bool lacks_committed_entry(const VoterReport& own_report, const VoterReports& poll) {
  const uint64_t latest_index = find_latest_position(own_report, poll).index;
  const auto is_past_latest = [&](const VoterReport& report) {
    return report.known_commit_index > latest_index;
  };
  return is_past_latest(own_report) || std::ranges::any_of(poll.reports, is_past_latest);
}

}  // namespace weir::replication
