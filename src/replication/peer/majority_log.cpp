#include "replication/peer/majority_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kComparisonInterval{2};
constexpr std::chrono::seconds kComparisonTimeout{2};
constexpr Milliseconds kQualificationInterval{200};
// Long enough for slow disks, and less than the stall timeout of a call between nodes.
constexpr std::chrono::seconds kQualificationTimeout{7};
constexpr Milliseconds kConfirmationTimeout = 3 * kEntryPollTimeout;

}  // namespace

MajorityLog::MajorityLog(std::string voter_name, Log& member_log, AppliedState& applied_state,
                         VoterClient& peers, PositionFile& position_file, Callbacks callbacks)
    : voter_name_(std::move(voter_name)),
      member_log_(member_log),
      applied_state_(applied_state),
      peers_(peers),
      position_file_(position_file),
      callbacks_(std::move(callbacks)),
      comparison_task_("head comparison", kComparisonInterval,
                       std::bind_front(&MajorityLog::compare_heads, this)),
      qualification_task_("head qualification", kQualificationInterval,
                          std::bind_front(&MajorityLog::renew_qualification, this)),
      publication_thread_([this](const std::stop_token& stop_token) {
        repeat_until_stopped("log publication", stop_token,
                             [&] { publish_staged_entries(stop_token); });
      }) {}

void MajorityLog::append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) {
  member_log_.append(entry, deadline, stop_token);
}

void MajorityLog::follow(const LogPosition& position, EntryVisitor visitor,
                         const std::stop_token& stop_token) {
  member_log_.follow(position, visitor, stop_token);
}

// The voters of the published state may all have been removed by the staged entries.
std::vector<Member> MajorityLog::list_confirming_voters(const State& staged_state) const {
  const Membership staged = get_membership(staged_state);
  const Membership known = peers_.get_membership();
  return (staged.version > known.version ? staged : known).list_confirming_voters();
}

LogPosition MajorityLog::read_head(Deadline deadline, const std::stop_token& stop_token) {
  const std::scoped_lock lock(head_mutex_);
  if (const std::optional<LogPosition> head = try_poll_staged_heads(deadline, stop_token)) {
    ++staged_round_count_;
    return *head;
  }
  const LogPosition head = poll_proposed_heads(proposed_poll_, deadline, stop_token);
  ++proposed_round_count_;
  return head;
}

LogPosition MajorityLog::read_head_hedged(Deadline deadline, const std::stop_token& stop_token) {
  const LogPosition head = poll_proposed_heads(hedge_poll_, deadline, stop_token);
  ++proposed_round_count_;
  return head;
}

std::optional<StagedHead> MajorityLog::find_staged_head(const AppliedView& view) const {
  const std::optional<StagedHead> head = qualification_.find_head(view);
  return head && callbacks_.is_member_responsive() ? head : std::nullopt;
}

LogPosition MajorityLog::get_staged_head(const ReadStagedHeadCall& call) const {
  const std::optional<StagedHead> head = find_staged_head(applied_state_.get_view());
  if (!head || head->epoch != call.epoch || call.voter_name != voter_name_) {
    throw Error(ErrorCode::unavailable, "voter {} is not qualified for the caller's epoch",
                voter_name_);
  }
  position_file_.check_member_head(head->position);
  return head->position;
}

std::optional<LogPosition> MajorityLog::try_poll_staged_heads(Deadline deadline,
                                                              const std::stop_token& stop_token) {
  const AppliedView view = applied_state_.get_view();
  const std::optional<StagedHead> own = find_staged_head(view);
  if (!own) {
    return std::nullopt;
  }
  std::vector<Member> voters = get_membership(*view.staged).list_voters();
  const size_t majority = get_majority(voters.size());
  std::erase_if(voters, [&](const Member& voter) { return voter.name == voter_name_; });
  const auto round = staged_poll_.start_round(
      voters,
      [this, epoch = own->epoch, deadline](const Member& voter, const std::stop_token& token) {
        return peers_.call(voter, ReadStagedHeadCall{voter.name, epoch}, deadline, token);
      });
  LogPosition head = own->position;
  try {
    for (const LogPosition& other : round->wait_for_answers(majority - 1, deadline, stop_token)) {
      head = other.sequence > head.sequence ? other : head;
    }
  } catch (const Error& error) {
    spdlog::debug("a barrier got no staged head: {}", error.what());
    return std::nullopt;
  }
  position_file_.check_head(head);
  return head;
}

void MajorityLog::renew_qualification(const std::stop_token& stop_token) {
  const AppliedView view = applied_state_.get_view();
  if (qualification_.find_head(view)) {
    return;
  }
  const auto basis = StagedHeadQualification::find_basis(view, voter_name_);
  if (!basis || !callbacks_.is_member_responsive()) {
    return;
  }
  try {
    const Deadline deadline = get_deadline_after(kQualificationTimeout);
    const Sequence head = poll_proposed_heads(qualification_poll_, deadline, stop_token).sequence;
    qualification_.record_head(*basis, head);
    applied_state_.wait_for(head, get_deadline_after(kConfirmationTimeout), stop_token);
  } catch (const Error& error) {
    spdlog::debug("cannot qualify for staged heads: {}", error.what());
  }
}

LogPosition MajorityLog::poll_proposed_heads(VoterPoll& poll, Deadline deadline,
                                             const std::stop_token& stop_token) {
  const LogPosition published = applied_state_.get()->get_position();
  std::vector<Member> voters = list_confirming_voters(*applied_state_.get_staged());
  const size_t majority = get_majority(voters.size());
  const size_t own_count =
      std::erase_if(voters, [&](const Member& voter) { return voter.name == voter_name_; });
  const auto round = poll.start_round(
      voters, [this, published, deadline](const Member& voter, const std::stop_token& token) {
        const LogPosition head = peers_.call(voter, ReadMemberHeadCall{}, deadline, token);
        check_not_diverged(published, head);
        return head;
      });
  const LogPosition own_head = member_log_.read_head(deadline, stop_token);
  check_not_diverged(published, own_head);
  // If the position file has a later history, only the other voters can show that this one is
  // valid.
  const bool has_later_history = position_file_.has_later_history();
  if (has_later_history && voters.empty()) {
    position_file_.check_member_head(own_head);
  }
  const size_t answer_count =
      has_later_history ? std::min(majority, voters.size()) : majority - own_count;
  std::vector<LogPosition> heads = round->wait_for_answers(answer_count, deadline, stop_token);
  if (has_later_history) {
    position_file_.dismiss_later_history();
  }
  heads.push_back(own_head);
  const LogPosition head = std::ranges::max(heads, {}, &LogPosition::sequence);
  position_file_.check_head(head);
  return head;
}

LogPosition MajorityLog::read_member_head(Deadline deadline) const {
  const LogPosition head = member_log_.read_head(deadline, {});
  position_file_.check_member_head(head);
  return head;
}

void MajorityLog::confirm_entries(const EntryChecksums& entries,
                                  const std::stop_token& stop_token) const {
  applied_state_.wait_for_same_entries(entries, get_deadline_after(kEntryPollTimeout), stop_token);
  callbacks_.update_marker();
}

void MajorityLog::publish_staged_entries(const std::stop_token& stop_token) {
  const std::optional<StagedState> staged = applied_state_.wait_for_staged_state(stop_token);
  if (!staged) {
    return;
  }
  const std::vector<Member> voters = list_confirming_voters(*staged->state);
  const Deadline deadline = get_deadline_after(kConfirmationTimeout);
  const auto round = confirmation_poll_.start_round(
      voters, [this, call = ConfirmEntriesCall{staged->entries}, deadline](
                  const Member& voter, const std::stop_token& token) {
        if (voter.name == voter_name_) {
          confirm_entries(call.entries, token);
        } else {
          peers_.call(voter, call, deadline, token);
        }
        return LogPosition{};
      });
  try {
    round->wait_for_answers(get_majority(voters.size()), deadline, stop_token);
    applied_state_.publish(staged->state);
  } catch (const Error& error) {
    spdlog::debug("log entry {} is not published yet: {}", staged->entries.last_sequence,
                  error.what());
    report_divergence(round->count_errors(ErrorCode::conflict), voters.size());
    sleep_unless_stopped(stop_token, kRetryDelay);
  }
}

// A poll of heads hears only from voters whose etcd members run. A lagging voter starts its member
// after a read barrier of another, which may need this voter's head.
void MajorityLog::confirm_history(std::vector<Member> voters, const LogPosition& head,
                                  const std::stop_token& stop_token) {
  const size_t majority = get_majority(voters.size());
  std::erase_if(voters, [&](const Member& voter) { return voter.name == voter_name_; });
  const StatePtr state = applied_state_.get();
  const ConfirmHistoryCall call{get_history_id(*state).value,
                                count_recoveries(get_membership(*state)), head};
  const size_t confirmation_count = std::ranges::count_if(voters, [&](const Member& voter) {
    return peers_.try_call(voter, call, get_deadline_after(kComparisonTimeout), stop_token)
        .value_or(false);
  });
  if (!voters.empty() && confirmation_count >= std::min(majority, voters.size())) {
    position_file_.dismiss_later_history();
  }
}

// Heads are linearizable, so in one log each voter's is between the two reads of the own.
void MajorityLog::compare_heads(const std::stop_token& stop_token) {
  const std::vector<Member> voters = list_confirming_voters(*applied_state_.get_staged());
  try {
    // On disks that have become slow this may be the only proposal that succeeds. That extends the
    // timeouts of the others (log/recent_latency.h).
    const LogPosition earlier =
        member_log_.read_head(get_deadline_after(kQualificationTimeout), stop_token);
    if (position_file_.has_later_history()) {
      confirm_history(voters, earlier, stop_token);
    }
    std::vector<std::optional<LogPosition>> heads(voters.size());
    run_on_threads(voters.size(), voters.size(), [&](size_t index) {
      if (voters[index].name != voter_name_) {
        heads[index] = peers_.try_call(voters[index], ReadMemberHeadCall{},
                                       get_deadline_after(kComparisonTimeout), stop_token);
      }
    });
    const LogPosition later =
        member_log_.read_head(get_deadline_after(kComparisonTimeout), stop_token);
    const auto is_dissenting = [&](const std::optional<LogPosition>& head) {
      return head && (has_diverged(earlier, *head) || has_diverged(*head, later));
    };
    report_divergence(std::ranges::count_if(heads, is_dissenting), voters.size());
  } catch (const Error& error) {
    spdlog::debug("cannot compare the voters' heads: {}", error.what());
    if (error.get_code() == ErrorCode::corruption) {
      callbacks_.report_corruption();
    }
  }
}

void MajorityLog::report_divergence(size_t dissenting_count, size_t voter_count) const {
  if (dissenting_count >= get_majority(voter_count)) {
    spdlog::error("the log of this voter's etcd member differs from that of {} of the {} voters",
                  dissenting_count, voter_count);
    callbacks_.report_corruption();
  }
}

}  // namespace weir::replication
