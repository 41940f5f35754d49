#include "replication/voter/evidence_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/etcd/etcd_process.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "replication/rejoin/membership_file.h"
#include "replication/voter/start_checks.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kCallTimeout{2};

// A joining or leaving voter has a vote only in a configuration that includes it. This voter counts
// itself, or else a second voter that stops just after etcd has promoted it could never start
// again. Likewise the first voter counts the second once that has a position, as no learner has.
size_t count_voting_members(const ClusterReports& poll, const std::string& own_name) {
  const size_t count =
      std::ranges::count_if(poll.membership.list_voters(), [&](const Member& voter) {
        return voter.phase == MemberPhase::active || voter.name == own_name;
      });
  const auto is_promoted = [&](const VoterReport& report) {
    const Member* voter = poll.membership.find_member(report.name);
    return voter != nullptr && voter->phase == MemberPhase::joining && report.position.index > 0;
  };
  return count == 1 && std::ranges::any_of(poll.voters.reports, is_promoted) ? 2 : count;
}

// Returns an empty response if the voter's release lacks the call.
template <typename Call>
typename Call::Response call_if_supported(VoterClient& peers, const Member& voter, const Call& call,
                                          const std::stop_token& stop_token) {
  try {
    return peers.call(voter, call, get_deadline_after(kCallTimeout), stop_token);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return {};
  }
}

}  // namespace

EvidenceCollector::EvidenceCollector(const ReplicaOptions& options,
                                     const AppliedState& applied_state, VoterClient& peers,
                                     PositionFile& position_file, const HistoryFence& fence)
    : options_(options),
      applied_state_(applied_state),
      peers_(peers),
      position_file_(position_file),
      history_fence_(fence) {}

ClusterReports EvidenceCollector::poll_voters(const std::stop_token& stop_token) {
  if (list_voters_except(peers_.get_membership(), options_.self).empty()) {
    ask_possible_voters(options_, *applied_state_.get(), peers_, stop_token);
  }
  const std::vector<Member> voters = list_voters_except(peers_.get_membership(), options_.self);
  ClusterReports poll;
  for (const std::optional<VoterStatus>& status : peers_.read_statuses(voters, stop_token)) {
    if (status) {
      poll.voters.reports.push_back(status->report);
      peers_.learn_membership(status->membership);
    }
  }
  poll.membership = peers_.get_membership();
  if (poll.membership.find_member(options_.self.name) == nullptr) {
    throw Error(ErrorCode::not_found, "the cluster has no voter {}; see `weir admin member add`",
                options_.self.name);
  }
  for (const Member& voter : list_voters_except(poll.membership, options_.self)) {
    if (std::ranges::count(poll.voters.reports, voter.name, &VoterReport::name) == 0) {
      poll.voters.silent_voter_names.push_back(voter.name);
    }
  }
  poll.voters.majority = get_majority(count_voting_members(poll, options_.self.name));
  return poll;
}

HistoryEvidence EvidenceCollector::collect_start_evidence(const ClusterReports& poll,
                                                          const OwnLog& log,
                                                          const std::stop_token& stop_token) {
  HistoryEvidence evidence = compare_histories(poll, log, stop_token);
  if (evidence.has_log_of_earlier_history || !poll.voters.silent_voter_names.empty() ||
      std::ranges::any_of(poll.voters.reports, &VoterReport::has_quorum)) {
    return evidence;
  }
  const StatePtr state = applied_state_.get();
  if (state->get_position().sequence == 0) {
    evidence.founding_refusal = find_founding_refusal(options_);
  }
  copy_recorded_positions(poll.membership, stop_token);
  const Sequence recorded = position_file_.get_recorded_position(get_history_id(*state)).sequence;
  if (is_absent_from_all_logs(recorded, poll, stop_token)) {
    evidence.rollback_evidence = position_file_.describe_rollback();
  }
  return evidence;
}

std::pair<HistoryEvidence, ResumeEvidence> EvidenceCollector::collect_resume_evidence(
    const ClusterReports& poll, const OwnLog& log) {
  HistoryEvidence history = compare_histories(poll, log, {});
  const ReplayedLog replayed = replay_own_log();
  const HistoryId history_id = get_history_id(replayed.state);
  const Membership membership = get_membership(replayed.state);
  const std::optional<MembershipRecord> record = MembershipFile(options_).read();
  ResumeEvidence evidence{.has_record_of_later_history = position_file_.has_later_history(),
                          .is_membership_file_copy = record && record->is_copy,
                          .later_edge_name = find_later_edge(poll.membership, replayed.state)};
  // Past a gap the log's end is unknown. The voter gets a snapshot of the state from another.
  if (!replayed.result.has_gap) {
    evidence.lacks_applied_entry = replayed.result.raft_term == 0;
    evidence.lacks_recorded_entry =
        has_diverged(position_file_.get_own_position(history_id), replayed.state.get_position()) ||
        (record && record->membership.version > membership.version);
  }

  const std::vector<Member>& members = poll.membership.members;
  std::vector<Sequence> sequences(members.size());
  run_on_threads(members.size(), members.size(), [&](size_t index) {
    sequences[index] = peers_
                           .try_call(members[index], ReadRecordedPositionCall{history_id.value},
                                     get_deadline_after(kCallTimeout), {})
                           .value_or(LogPosition{})
                           .sequence;
  });
  const auto latest = std::ranges::max_element(sequences);
  if (is_absent_from_all_logs(*latest, poll, {})) {
    history.rollback_evidence = fmt::format(
        "node {} has served log entry {}, which no voter that answers has, so one of their disks "
        "is an old image",
        members[latest - sequences.begin()].name, *latest);
  }
  return {std::move(history), evidence};
}

std::string EvidenceCollector::find_later_edge(const Membership& membership, const State& state) {
  const std::vector<Member>& members = membership.members;
  const ReadRecoveryNumberCall call{get_first_history_id(state).value};
  std::vector<uint64_t> recovery_numbers(members.size());
  run_on_threads(members.size(), members.size(), [&](size_t index) {
    if (members[index].role == Role::edge) {
      recovery_numbers[index] =
          peers_.try_call(members[index], call, get_deadline_after(kCallTimeout), {}).value_or(0);
    }
  });
  const auto latest = std::ranges::max_element(recovery_numbers);
  return *latest > count_recoveries(get_membership(state))
             ? members[latest - recovery_numbers.begin()].name
             : "";
}

std::optional<Sequence> EvidenceCollector::read_log_end(HistoryId history_id) {
  try {
    const ReplayedLog log = replay_own_log();
    if (log.result.raft_term != 0 && get_history_id(log.state) == history_id) {
      return log.state.get_position().sequence;
    }
  } catch (const Error& error) {
    spdlog::debug("cannot replay the log: {}", error.what());
  }
  return std::nullopt;
}

EvidenceCollector::ReplayedLog EvidenceCollector::replay_own_log() {
  const std::scoped_lock lock(replay_mutex_);
  const Path directory = get_etcd_directory(options_);
  const RaftPosition position = WalReader(directory).refresh().position;
  if (!replayed_log_ || replayed_log_->raft_position != position) {
    std::vector<State> states{*applied_state_.get()};
    const ReplayResult result = replay_log(directory, states);
    replayed_log_ = {position, std::move(states.back()), result};
  }
  return *replayed_log_;
}

HistoryEvidence EvidenceCollector::compare_histories(const ClusterReports& poll, const OwnLog& log,
                                                     const std::stop_token& stop_token) {
  const uint64_t recovery_number = count_recoveries(poll.membership);
  const bool has_stored_membership = get_membership(*applied_state_.get()).version > 0;
  // The data directory may be an image that is older than the marker, so it does not show the
  // marker's history.
  const bool has_earlier_marker = has_stored_membership && !position_file_.has_later_history() &&
                                  history_fence_.read_log_recovery_number() < recovery_number &&
                                  log.marker_recovery_number &&
                                  *log.marker_recovery_number < recovery_number;
  return {
      .has_log_of_earlier_history =
          history_fence_.has_log_of_earlier_history(poll.membership) ||
          (!has_stored_membership && has_log_of_other_cluster(poll, log.cluster_id, stop_token)),
      .has_marker_of_earlier_history = has_earlier_marker,
      .is_log_history_unknown = !has_stored_membership && recovery_number > 0,
      .later_recovery = history_fence_.find_later_recovery(recovery_number)};
}

// A state without a membership does not show the log's history, but a voter of the recovered
// cluster then has a log of another etcd cluster. Throws unless each voter that has reported
// answers.
bool EvidenceCollector::has_log_of_other_cluster(const ClusterReports& poll,
                                                 uint64_t own_cluster_id,
                                                 const std::stop_token& stop_token) {
  const ReadLogClusterIdCall call{count_recoveries(poll.membership)};
  if (own_cluster_id == 0 || history_fence_.read_log_recovery_number() >= call.recovery_number ||
      !has_same_addresses(*poll.membership.find_member(options_.self.name), options_.self)) {
    return false;
  }
  return std::ranges::any_of(poll.voters.reports, [&](const VoterReport& report) {
    const Member* voter = poll.membership.find_member(report.name);
    const uint64_t other_id =
        voter == nullptr ? 0 : call_if_supported(peers_, *voter, call, stop_token);
    return other_id != 0 && other_id != own_cluster_id;
  });
}

// After a restore of all disks, the position files of a minority may be the only evidence. Each
// voter of the first quorum has it before its member starts.
void EvidenceCollector::copy_recorded_positions(const Membership& membership,
                                                const std::stop_token& stop_token) {
  const HistoryId history_id = get_history_id(*applied_state_.get());
  if (history_id == HistoryId{}) {
    return;
  }
  for (const Member& voter : list_voters_except(membership, options_.self)) {
    position_file_.merge_position(
        history_id,
        call_if_supported(peers_, voter, ReadRecordedPositionCall{history_id.value}, stop_token));
  }
}

bool EvidenceCollector::is_absent_from_all_logs(Sequence sequence, const ClusterReports& poll,
                                                const std::stop_token& stop_token) {
  const StatePtr state = applied_state_.get();
  const HistoryId history_id = get_history_id(*state);
  if (sequence <= state->get_position().sequence ||
      sequence <= read_log_end(history_id).value_or(sequence)) {
    return false;
  }
  return std::ranges::all_of(poll.voters.reports, [&](const VoterReport& report) {
    const Member* voter = poll.membership.find_member(report.name);
    if (voter == nullptr || !report.has_log) {
      return true;
    }
    const std::optional<std::optional<Sequence>> answer = peers_.try_call(
        *voter, ReadLogEndCall{history_id.value}, get_deadline_after(kCallTimeout), stop_token);
    return answer && *answer && **answer < sequence;
  });
}

}  // namespace weir::replication
