#include "replication/leader_tasks.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/etcd/etcd_space.h"
#include "replication/etcd_membership.h"
#include "replication/model/format_level.h"
#include "replication/model/history.h"
#include "replication/model/segments.h"

namespace weir::replication {
namespace {

// A task with nothing to do waits this long, unless the log advances.
constexpr Milliseconds kIdleInterval{2'000};
constexpr int kRetentionPollsPerTick = 50;
constexpr Milliseconds kMinRetentionPollInterval{100};
constexpr Milliseconds kRetentionSettingPollInterval{1'000};
constexpr Milliseconds kSweepPollInterval{100};
constexpr Milliseconds kMembershipPollInterval{200};
constexpr Milliseconds kSilentLeaderPollInterval{3'000};
constexpr Milliseconds kAnnouncementInterval{2'000};
constexpr Milliseconds kFormatLevelPollInterval{1'000};
constexpr Milliseconds kTrimPollInterval{1'000};
constexpr Milliseconds kTransferPollInterval{100};
constexpr Milliseconds kPartitionPollInterval{500};
// Bounds how often leadership circulates if the measurements mislead.
constexpr Milliseconds kMinTransferInterval{5'000};

}  // namespace

LeaderTasks::LeaderTasks(Replica& replica, EtcdClient& etcd, EtcdSupervisor& supervisor,
                         VoterClient& peers, const LatencyMonitor& latency_monitor)
    : replica_(replica),
      etcd_(etcd),
      supervisor_(supervisor),
      peers_(peers),
      latency_monitor_(latency_monitor),
      ticker_(replica.get_options().retention),
      retention_task_(
          "retention tick",
          std::max(kMinRetentionPollInterval,
                   get_tick_interval(replica.get_options().retention) / kRetentionPollsPerTick),
          bind_task(&LeaderTasks::advance_retention_clock)),
      retention_setting_task_("retention setting", kRetentionSettingPollInterval,
                              std::bind_front(&LeaderTasks::announce_retention, this)),
      sweep_task_("sweep timeout", kSweepPollInterval,
                  std::bind_front(&LeaderTasks::abort_stuck_sweeps, this)),
      membership_task_("membership change", kMembershipPollInterval,
                       bind_task(&LeaderTasks::reconcile_members)),
      silent_leader_task_("silent leader check", kSilentLeaderPollInterval,
                          std::bind_front(&LeaderTasks::reconcile_for_silent_leader, this)),
      announcement_task_("membership announcement", kAnnouncementInterval,
                         bind_task(&LeaderTasks::announce_membership)),
      format_level_task_("format level", kFormatLevelPollInterval,
                         bind_task(&LeaderTasks::raise_format_level)),
      trim_task_("etcd space", kTrimPollInterval,
                 std::bind_front(&LeaderTasks::manage_space, this)),
      transfer_task_("leadership handover", kTransferPollInterval,
                     std::bind_front(&LeaderTasks::transfer_if_slow, this)),
      partition_task_("partition check", kPartitionPollInterval,
                      bind_task(&LeaderTasks::transfer_if_partitioned)) {}

PeriodicTask::Task LeaderTasks::bind_task(TaskMethod method) {
  return [this, method](const std::stop_token& stop_token) {
    if (replica_.get_status().is_leader) {
      (this->*method)(stop_token);
    }
  };
}

void LeaderTasks::wait_for_change(const State& state, const std::stop_token& stop_token) {
  replica_.wait_for_change(state.get_position().sequence, get_deadline_after(kIdleInterval),
                           stop_token);
}

void LeaderTasks::advance_retention_clock(const std::stop_token& /*stop_token*/) {
  const auto poll_ticker = [&] {
    const StatePtr state = replica_.get_state();
    return ticker_.poll(*state, Clock::now());
  };
  if (const std::optional<AdvanceRetentionClock> tick = poll_ticker()) {
    replica_.submit(*tick);
    poll_ticker();  // Starts the next interval now rather than at the next poll.
  }
}

// Every voter runs this, not only the leader.
void LeaderTasks::announce_retention(const std::stop_token& /*stop_token*/) {
  const ReplicaOptions& options = replica_.get_options();
  if (!replica_.has_format_level(AnnounceRetention::kFormatLevel) ||
      !replica_.get_status().has_joined ||
      get_announced_retention(*replica_.get_state(), options.self.name) == options.retention) {
    return;
  }
  AnnounceRetention command;
  command.announcement.set_voter_name(options.self.name);
  command.announcement.set_retention_ms(options.retention.count());
  replica_.submit(command);
}

// Every voter enforces the time limit: etcd keeps a leader whose weir-server is paused.
void LeaderTasks::abort_stuck_sweeps(const std::stop_token& stop_token) {
  const StatePtr state = replica_.get_state();
  std::vector<RepositoryRecord> repositories = list_repositories(*state);
  std::erase_if(repositories, std::not_fn(&RepositoryRecord::is_sweeping));
  if (repositories.empty()) {
    wait_for_change(*state, stop_token);
  }
  const bool is_leader = replica_.get_status().is_leader;
  decltype(sweep_start_times_) start_times;
  for (const RepositoryRecord& repository : repositories) {
    const std::pair sweep(repository.id, repository.epoch);
    start_times[sweep] = sweep_start_times_.try_emplace(sweep, Clock::now()).first->second;
    if ((is_leader && repository.collector_id != replica_.get_instance_id()) ||
        Clock::now() - start_times[sweep] > kMaxSweepDuration) {
      replica_.submit(AbortSweep{repository.id, repository.epoch});
    }
  }
  sweep_start_times_ = std::move(start_times);
}

void LeaderTasks::reconcile_members(const std::stop_token& stop_token) {
  const bool is_new_cluster = get_membership(*replica_.get_state()).version == 0;
  if (is_new_cluster) {
    // First, so that a new cluster is at the highest level by the time a node is ready.
    replica_.submit(RaiseFormatLevel{});
  }
  if (replica_.has_format_level(kHistoryFormatLevel) &&
      get_history_id(*replica_.get_state()) == HistoryId{}) {
    replica_.submit(AssignHistoryId{HistoryId::generate()});
  }
  if (is_new_cluster) {
    replica_.submit(InitializeMembership{replica_.get_options().initial_voters});
  }
  const StatePtr state = replica_.get_state();
  // Only the replacement of a voter's etcd member does not show in the log.
  if (reconcile_etcd_members(etcd_, peers_, replica_, stop_token)) {
    wait_for_change(*state, stop_token);
  }
}

// Every active follower runs this: etcd keeps a leader whose weir-server is paused. Concurrent runs
// remove the same member, since only one voter is leaving at a time.
void LeaderTasks::reconcile_for_silent_leader(const std::stop_token& stop_token) {
  if (supervisor_.is_follower() && replica_.get_status().has_joined &&
      is_reconciliation_stalled(etcd_, peers_, stop_token)) {
    peers_.announce_membership(stop_token);
    reconcile_etcd_members(etcd_, peers_, replica_, stop_token);
  }
}

void LeaderTasks::announce_membership(const std::stop_token& stop_token) {
  peers_.announce_membership(stop_token);
}

void LeaderTasks::raise_format_level(const std::stop_token& stop_token) {
  if (replica_.has_format_level(kSupportedFormatLevel)) {
    return;
  }
  const Membership membership = get_membership(*replica_.read_current_state());
  std::vector<FormatLevel> levels(membership.members.size(), kFirstFormatLevel);
  run_on_threads(levels.size(), levels.size(), [&](size_t index) {
    try {
      levels[index] = replica_.read_supported_format_level(membership.members[index], stop_token);
    } catch (const Error& error) {
      spdlog::debug("member {} did not report its format level: {}", membership.members[index].name,
                    error.what());
    }
  });
  const FormatLevel level = levels.empty() ? kFirstFormatLevel : std::ranges::min(levels);
  if (!replica_.has_format_level(level)) {
    spdlog::info("every member supports format level {}", level);
    replica_.submit(RaiseFormatLevel{level, membership.version});
  }
}

// It asks etcd who leads, because the probes of the quorum fail while the database is full.
void LeaderTasks::manage_space(const std::stop_token& stop_token) {
  const ReplicaOptions& options = replica_.get_options();
  try {
    const StatePtr state = replica_.get_state();
    const EtcdStatus status =
        reclaim_etcd_space(etcd_, options, next_defragmentation_time_, stop_token);
    if (status.is_leader) {
      const bool is_too_large = is_log_too_large(status, options.etcd.quota_bytes);
      trim_log(is_too_large ? 0 : options.retained_entry_count, stop_token);
    }
    if (is_database_small(status, options.etcd.quota_bytes)) {
      wait_for_change(*state, stop_token);
    }
  } catch (const Error& error) {
    spdlog::debug("cannot manage etcd's space: {}", error.what());
  }
}

// A trimmed entry survives only in the stored states, so a majority must have synced it there.
void LeaderTasks::trim_log(uint64_t retained_count, const std::stop_token& stop_token) {
  const Sequence applied_sequence = replica_.get_status().applied_sequence;
  if (applied_sequence <= trimmed_sequence_ + retained_count + retained_count / 4) {
    return;
  }
  const std::vector<Member> voters = peers_.get_membership().list_voters();
  std::vector<Sequence> durable_sequences;
  for (const std::optional<VoterStatus>& status : peers_.read_statuses(voters, stop_token)) {
    durable_sequences.push_back(status ? status->durable_sequence : 0);
  }
  std::ranges::sort(durable_sequences, std::greater());
  const Sequence sequence = std::min(durable_sequences[get_majority(voters.size()) - 1],
                                     applied_sequence - retained_count);
  if (sequence > trimmed_sequence_) {
    etcd_.trim(sequence, stop_token);
    trimmed_sequence_ = sequence;
  }
}

// It asks etcd who leads, because a slow leader's own probes of the quorum may time out.
void LeaderTasks::transfer_if_slow(const std::stop_token& stop_token) {
  const std::vector<Member> faster_voters = latency_monitor_.list_faster_voters();
  if (faster_voters.empty() || Clock::now() < next_transfer_time_) {
    return;
  }
  try {
    if (!etcd_.is_leader(stop_token)) {
      return;
    }
    next_transfer_time_ = get_deadline_after(kMinTransferInterval);
    if (!try_transfer(faster_voters) && etcd_.is_leader(stop_token)) {
      spdlog::info("pausing the etcd member, so that the others elect a leader");
      supervisor_.force_election();
    }
  } catch (const Error& error) {
    spdlog::debug("the leadership was not handed over: {}", error.what());
  }
}

// A voter that does not reach the leader has no log, even if it reaches a majority.
void LeaderTasks::transfer_if_partitioned(const std::stop_token& stop_token) {
  const std::vector<Member> candidates = latency_monitor_.list_better_connected_voters(stop_token);
  if (!candidates.empty() && replica_.get_status().is_leader) {
    try_transfer(candidates);
    sleep_unless_stopped(stop_token, kMinTransferInterval);
  }
}

// Returns false if etcd fails, which is likely: the transfer itself crosses the slow link.
bool LeaderTasks::try_transfer(const std::vector<Member>& candidates) {
  try {
    transfer_leadership(etcd_, candidates);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace weir::replication
