#include "replication/voter/etcd_supervisor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/random.h"
#include "replication/etcd/workarounds/exit_cause.h"
#include "replication/model/history.h"
#include "replication/voter/start_checks.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// Also bounds how far the continuity marker trails the disk.
constexpr Milliseconds kPollInterval{50};
constexpr Milliseconds kInitialRestartDelay{250};
constexpr Milliseconds kMaxRestartDelay{2'000};
constexpr Milliseconds kProbeRetryInterval{100};
constexpr std::chrono::seconds kHistoryCheckInterval{2};
constexpr std::chrono::seconds kProbeTimeout{2};
constexpr std::chrono::seconds kReplaceTimeout{6};
constexpr std::chrono::minutes kRecordRetryInterval{1};

// A follower waits for up to two, after the heartbeats that are still on their way.
constexpr int kElectionTimeoutsPerPause = 3;

// What follows once this voter is trusted.
std::string describe_next_step(const VoterReports& poll) {
  std::vector<std::string> untrusted_names = poll.silent_voter_names;
  size_t trusted_count = 1;
  for (const VoterReport& report : poll.reports) {
    if (report.rejoin_state == RejoinState::trusted) {
      ++trusted_count;
    } else {
      untrusted_names.push_back(report.name);
    }
  }
  if (trusted_count >= poll.majority) {
    return "A majority of the voters now runs.";
  }
  std::ranges::sort(untrusted_names);
  return fmt::format("For a majority, run `weir-server resume` on {} more of these voters: {}.",
                     poll.majority - trusted_count, fmt::join(untrusted_names, ", "));
}

}  // namespace

EtcdSupervisor::EtcdSupervisor(const ReplicaOptions& options, const AppliedState& applied_state,
                               EtcdClient& etcd, VoterClient& peers, PositionFile& position_file,
                               const StateStore& store)
    : options_(options),
      applied_state_(applied_state),
      etcd_(etcd),
      peers_(peers),
      position_file_(position_file),
      store_(store),
      history_fence_(
          options, applied_state, peers, [this] { return is_trusted(); },
          [this] { return get_trusted_cluster_id(); }),
      evidence_collector_(options, applied_state, peers, position_file, history_fence_),
      membership_file_(options),
      controller_(options.self.name),
      marker_file_(options.runtime_directory, options.data_directory),
      probe_task_("etcd probe", kProbeRetryInterval,
                  [this](const std::stop_token& stop_token) { probe_member(stop_token); }),
      history_task_("history check", kHistoryCheckInterval,
                    std::bind_front(&EtcdSupervisor::check_history, this)) {
  find_etcd_program(options);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

// An observation syncs the log, so on a slow disk one for each caller would form a long queue.
VoterReport EtcdSupervisor::get_report() {
  const uint64_t earlier_count = started_observation_count_;
  const std::scoped_lock lock(mutex_);
  if (!wal_reader_) {
    throw Error(ErrorCode::unavailable, "{}", problem_);
  }
  if (observation_number_ <= earlier_count) {
    observe_member();
  }
  return observed_report_;
}

bool EtcdSupervisor::is_leader() const {
  const std::scoped_lock lock(mutex_);
  return has_quorum() && is_leader_;
}

bool EtcdSupervisor::is_follower() const {
  const std::scoped_lock lock(mutex_);
  return has_quorum() && !is_leader_;
}

bool EtcdSupervisor::is_trusted() const {
  const std::scoped_lock lock(mutex_);
  return controller_.get_marker().has_value();
}

uint64_t EtcdSupervisor::get_trusted_cluster_id() const {
  if (count_recoveries(peers_.get_membership()) !=
      count_recoveries(get_membership(*applied_state_.get()))) {
    return 0;
  }
  const std::scoped_lock lock(mutex_);
  return wal_reader_ && controller_.get_marker() ? wal_reader_->get_cluster_id() : 0;
}

uint64_t EtcdSupervisor::get_log_cluster_id(uint64_t recovery_number) const {
  const std::scoped_lock lock(mutex_);
  if (!wal_reader_) {
    throw Error(ErrorCode::unavailable, "{}", problem_);
  }
  return history_fence_.read_log_recovery_number() == recovery_number
             ? wal_reader_->get_cluster_id()
             : 0;
}

std::string EtcdSupervisor::resume_member() {
  const std::string& name = options_.self.name;
  const OwnLog log = inspect_own_log();
  const ClusterReports poll = evidence_collector_.poll_voters({});
  history_fence_.inspect_announced_membership();
  history_fence_.check_not_superseded();
  if (std::ranges::any_of(poll.voters.reports, &VoterReport::has_quorum)) {
    return fmt::format("The cluster has a quorum, so voter {} needs no declaration.", name);
  }
  if (log.report.rejoin_state != RejoinState::trusted) {
    auto [history, evidence] = evidence_collector_.collect_resume_evidence(poll, log);
    const std::scoped_lock lock(mutex_);
    if (!wal_reader_ || controller_.get_report().position < log.report.position) {
      throw Error(ErrorCode::unavailable, "the log of voter {} has changed during the check", name);
    }
    const std::string refusal =
        find_resume_refusal(controller_.get_evidence(std::move(history)), evidence, poll.voters);
    if (!refusal.empty()) {
      throw Error(
          ErrorCode::conflict,
          "voter {} cannot resume: {}. Start the other voters, or see `weir-server recover`", name,
          refusal);
    }
    spdlog::warn("the operator has declared that this voter's disk is no old image");
    controller_.declare_disk_current();
    observe_member();
  }
  return fmt::format("Voter {} is trusted until its next reboot. {}", name,
                     describe_next_step(poll.voters));
}

std::string EtcdSupervisor::get_problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

void EtcdSupervisor::run(const std::stop_token& stop_token) {
  bool has_begun = false;
  while (!stop_token.stop_requested()) {
    try {
      if (!has_begun) {
        // A later history can look like damage, after which begin_rejoin() ends the member's trust.
        // The fence would then let a replacement discard what this voter has accepted.
        history_fence_.inspect_announced_membership();
        begin_rejoin();
        has_begun = true;
        history_fence_.inspect_voters(stop_token);
      }
      check_not_superseded();
      if (const std::optional<EtcdBootstrap> bootstrap = try_rejoin(stop_token)) {
        has_begun = false;
        run_member(*bootstrap, stop_token);
      }
      sleep_unless_stopped(stop_token, kPollInterval);
    } catch (const std::exception& error) {
      has_begun = false;
      set_problem(error.what());
      if (!restart_backoff_) {
        restart_backoff_.emplace(kInitialRestartDelay, kMaxRestartDelay);
      }
      sleep_unless_stopped(stop_token, restart_backoff_->get_next_delay());
    }
  }
}

void EtcdSupervisor::begin_rejoin() {
  find_etcd_program(options_);  // A member that cannot run must not be replaced.
  const std::scoped_lock lock(mutex_);
  member_start_time_.reset();
  wal_reader_.reset();
  if (!directory_lock_) {
    directory_lock_ = try_lock_etcd_directory(options_);
  }
  if (!directory_lock_) {
    throw Error(ErrorCode::unavailable, "the etcd member of an earlier process is still running");
  }
  // If these throw, the other voters get no report of this disk.
  check_etcd_directory_owner(options_);
  check_recovery_is_recorded(options_, get_membership(*applied_state_.get()));
  WalReader wal_reader(get_etcd_directory(options_));
  const DiskStatus& disk = wal_reader.refresh();
  check_no_files_were_copied(disk);
  is_log_absent_ = disk.is_empty();
  controller_.begin(disk, marker_file_.read(), applied_state_.get()->get_position().sequence > 0);
  wal_reader_.emplace(std::move(wal_reader));
}

// The copy may be incomplete, and a member that ran on it would damage it.
void EtcdSupervisor::check_no_files_were_copied(const DiskStatus& disk) const {
  if (store_.has_foreign_files() || (is_log_absent_ && !disk.is_empty())) {
    throw Error(ErrorCode::conflict,
                "files have been copied into {} while this voter was running. Restart it when the "
                "copy is complete",
                quote_text(options_.data_directory.string()));
  }
}

OwnLog EtcdSupervisor::inspect_own_log() {
  const VoterReport report = get_report();
  const std::scoped_lock lock(mutex_);
  return {report, wal_reader_ ? wal_reader_->get_cluster_id() : 0,
          marker_file_.read_recovery_number()};
}

std::optional<EtcdBootstrap> EtcdSupervisor::try_rejoin(const std::stop_token& stop_token) {
  // A member that cannot run must not be replaced: its successor would fail in the same way.
  check_etcd_ports(options_);
  const OwnLog log = inspect_own_log();
  ClusterReports poll;
  HistoryEvidence history;
  if (log.report.rejoin_state != RejoinState::trusted) {
    poll = evidence_collector_.poll_voters(stop_token);
    history = evidence_collector_.collect_start_evidence(poll, log, stop_token);
  }
  if (history.has_log_of_earlier_history) {
    history_fence_.inspect_membership(poll.membership, "the membership of the other voters");
    history_fence_.check_not_superseded();
  }
  std::unique_lock lock(mutex_);
  check_no_files_were_copied(wal_reader_->refresh());
  observe_member();
  const StartDecision decision = controller_.decide(poll.voters, std::move(history));
  const bool has_log = controller_.get_report().has_log;
  lock.unlock();

  switch (decision.action) {
    case StartAction::wait:
      set_problem(decision.reason);
      return std::nullopt;
    case StartAction::claim:
      return std::nullopt;
    case StartAction::archive_log:
      archive_log(poll.membership);
    case StartAction::discard_marker:
      lock.lock();
      marker_file_.remove();
      controller_.begin(wal_reader_->refresh(), std::nullopt, /*has_applied_entries=*/true);
      return std::nullopt;
    case StartAction::request_replacement: {
      EtcdBootstrap bootstrap = replace_member(poll, stop_token);
      spdlog::info("joining etcd as a new member: {}", decision.reason);
      return bootstrap;
    }
    case StartAction::start_trusted:
    case StartAction::start_assisting:
      break;
  }
  if (log.report.rejoin_state == RejoinState::trusted) {
    return EtcdBootstrap{};
  }
  spdlog::info("starting the etcd member: {}", decision.reason);
  EtcdBootstrap bootstrap{.is_new_cluster = !has_log};
  for (const Member& voter : list_voters_except(poll.membership, options_.self)) {
    bootstrap.other_peer_urls.push_back(voter.etcd_peer_url);
  }
  // With the ids of an earlier cluster from this address, the member could vote in that one.
  if (bootstrap.other_peer_urls.empty()) {
    bootstrap.cluster_token = std::to_string(generate_nonce());
  }
  return bootstrap;
}

void EtcdSupervisor::archive_log(const Membership& membership) {
  const std::scoped_lock lock(mutex_);
  // The directory may be an image that is older than the marker.
  if (marker_file_.read_recovery_number().value_or(0) < count_recoveries(membership)) {
    marker_file_.remove();
  }
  archive_etcd_directory(options_);
  throw Error(ErrorCode::unavailable, "{} was from before a recovery, and has been renamed",
              quote_text(get_etcd_directory(options_).string()));
}

EtcdBootstrap EtcdSupervisor::replace_member(const ClusterReports& poll,
                                             const std::stop_token& stop_token) {
  const std::string& contact_name =
      std::ranges::find_if(poll.voters.reports, &VoterReport::has_quorum)->name;
  const Member* contact_voter = poll.membership.find_member(contact_name);
  if (contact_voter == nullptr) {
    throw Error(ErrorCode::unavailable, "voter {} has just left the cluster", contact_name);
  }
  EtcdBootstrap bootstrap;
  for (const EtcdMember& member : peers_.call(*contact_voter, ReplaceVoterCall{options_.self},
                                              get_deadline_after(kReplaceTimeout), stop_token)) {
    if (member.peer_url != options_.self.etcd_peer_url) {
      bootstrap.other_peer_urls.push_back(member.peer_url);
    }
  }
  // The old data is deleted only now: a quorum without this member has committed its removal.
  const std::scoped_lock lock(mutex_);
  marker_file_.remove();
  const Path directory = get_etcd_directory(options_);
  std::filesystem::remove_all(directory);
  create_directories_durably(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  write_file_atomically(get_joining_flag_path(directory), "");
  history_fence_.record_join(poll.membership);
  controller_.complete_replacement();
  return bootstrap;
}

void EtcdSupervisor::run_member(const EtcdBootstrap& bootstrap, const std::stop_token& stop_token) {
  is_corruption_reported_ = false;
  is_election_requested_ = false;
  record_etcd_directory_owner(options_);
  history_fence_.forget_later_recovery();
  EtcdProcess process(options_, bootstrap, *directory_lock_);
  std::unique_lock lock(mutex_);
  member_start_time_ = process.get_start_time();
  is_log_absent_ = false;
  problem_.clear();
  bool had_quorum = false;
  while (!stop_token.stop_requested() && !controller_.should_stop(process.get_run_time())) {
    lock.unlock();
    sleep_unless_stopped(stop_token, kPollInterval);
    check_not_superseded();
    if (is_election_requested_.exchange(false)) {
      process.pause(kElectionTimeoutsPerPause * options_.etcd.election_timeout, stop_token);
    }
    if (had_quorum) {
      record_membership();
    }
    const std::optional<ProcessExit> exit = process.check_exit();
    lock.lock();
    observe_member();
    if (!had_quorum && has_quorum()) {
      had_quorum = true;
      restart_backoff_.reset();
      process.shorten_peer_timeouts(options_);
    }
    if (is_corruption_reported_) {
      controller_.suspect_disk();
      throw Error(ErrorCode::corruption, "the etcd member has returned damaged data");
    }
    if (exit) {
      record_exit(exit->code, process.read_output());
      return;
    }
  }
}

void EtcdSupervisor::record_membership() {
  const StatePtr state = applied_state_.get();
  const Membership membership = get_membership(*state);
  // A voter that has just joined may still have an old state.
  if (membership.version == 0 || membership.version < peers_.get_membership().version ||
      Clock::now() < next_record_time_) {
    return;
  }
  try {
    membership_file_.update(get_history_id(*state), membership);
  } catch (const Error& error) {
    next_record_time_ = get_deadline_after(kRecordRetryInterval);
    spdlog::warn("cannot record the membership; set membership_file to a writable path: {}",
                 error.what());
  }
}

void EtcdSupervisor::check_history(const std::stop_token& stop_token) {
  if (history_fence_.has_forked()) {
    position_file_.discard_record();  // An earlier process may have recorded the fork.
  }
  history_fence_.inspect_voters(stop_token);
  if (!is_leader()) {
    return;
  }
  history_fence_.announce_replacement(stop_token);
  if (!has_current_state_ && lacks_announced_membership()) {
    const Deadline deadline = get_deadline_after(kProbeTimeout);
    const Sequence head = etcd_.read_head(deadline, stop_token).sequence;
    if (applied_state_.wait_for(head, deadline, stop_token)->get_position().sequence >= head) {
      report_current_state();
    }
  }
}

bool EtcdSupervisor::lacks_announced_membership() const {
  const Membership announced = peers_.get_membership();
  const Membership own = get_membership(*applied_state_.get());
  const Member* listed = announced.find_member(options_.self.name);
  return listed != nullptr && has_same_addresses(*listed, options_.self) && own.version > 0 &&
         own.version < announced.version && count_recoveries(own) == count_recoveries(announced) &&
         list_voters_except(own, options_.self).empty();
}

// A lone voter publishes each later membership before any other node has it. If its state has been
// current and lacks an announced one, its log is not the cluster's. That needs no read of etcd,
// which the other voters' members may have disturbed by then.
void EtcdSupervisor::check_not_superseded() {
  if (has_current_state_ && lacks_announced_membership()) {
    history_fence_.record_fork();
    position_file_.discard_record();
  }
  history_fence_.check_not_superseded();
}

void EtcdSupervisor::record_exit(int exit_code, std::string_view output) {
  member_start_time_.reset();
  if (exit_code > kSignalExitBase) {
    spdlog::warn("the etcd member was ended by signal {}", exit_code - kSignalExitBase);
    return;
  }
  const EtcdExitCause cause = classify_etcd_exit(exit_code, output);
  if (cause != EtcdExitCause::environment) {
    controller_.suspect_disk();
  }
  throw Error(ErrorCode::io_failure, "the etcd member exited with status {}, and {}; see {}",
              exit_code,
              cause == EtcdExitCause::environment    ? "its data is kept"
              : cause == EtcdExitCause::damaged_data ? "its data is damaged"
                                                     : "is no longer part of the cluster",
              get_etcd_log_path(options_).string());
}

// A call costs etcd about 2 ms of CPU when it is idle, so any other read counts as a probe, and the
// leader is asked for once in each term.
void EtcdSupervisor::probe_member(const std::stop_token& stop_token) {
  const Clock::duration max_interval = options_.etcd.election_timeout * 4 / 5;
  Clock::duration interval{};
  std::optional<uint64_t> raft_term;
  bool is_leader = false;
  try {
    for (EtcdRead read;
         sleep_unless_stopped(stop_token, read.start_time + interval - Clock::now());) {
      const Clock::time_point start = Clock::now();
      if (start >= etcd_.get_last_read().start_time + interval) {
        etcd_.read_head(start + kProbeTimeout, stop_token);
        interval = std::max(max_interval / 2, max_interval - (Clock::now() - start));
      }
      read = etcd_.get_last_read();
      if (std::exchange(raft_term, read.raft_term) != read.raft_term) {
        is_leader = etcd_.is_leader(stop_token);
      }
      is_member_responsive_ = true;
      record_probe(read.start_time, is_leader);
    }
  } catch (const Error&) {
    record_probe({}, false);
    is_member_responsive_ = can_read_status(stop_token);
  }
}

bool EtcdSupervisor::can_read_status(const std::stop_token& stop_token) {
  try {
    etcd_.read_status(stop_token);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void EtcdSupervisor::record_probe(Clock::time_point quorum_time, bool is_leader) {
  has_probed_quorum_ = quorum_time != Clock::time_point();
  const std::scoped_lock lock(mutex_);
  quorum_time_ = quorum_time;
  is_leader_ = is_leader;
}

void EtcdSupervisor::set_problem(const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  if (problem != problem_) {
    spdlog::warn("the etcd member is not running: {}", problem);
  }
  problem_ = problem;
}

void EtcdSupervisor::observe_member() {
  const uint64_t number = ++started_observation_count_;
  const DiskStatus& disk = wal_reader_->refresh();
  controller_.observe(disk, has_quorum());
  if (disk.is_joining && controller_.is_trusted()) {
    std::filesystem::remove(get_joining_flag_path(get_etcd_directory(options_)));
    sync_directory(get_etcd_directory(options_));
  }
  if (const std::optional<ContinuityMarker> marker = controller_.get_marker()) {
    marker_file_.write(*marker, history_fence_.read_log_recovery_number());
  }
  observed_report_ = controller_.get_report();
  observation_number_ = number;
}

bool EtcdSupervisor::has_quorum() const {
  return member_start_time_ && quorum_time_ > *member_start_time_;
}

}  // namespace weir::replication
