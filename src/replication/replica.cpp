#include "replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/random.h"
#include "replication/leader_tasks.h"
#include "replication/log/appender.h"
#include "replication/log/log_follower.h"
#include "replication/log/outage_tracker.h"
#include "replication/log/read_barrier.h"
#include "replication/model/history.h"
#include "replication/model/receipts.h"
#include "replication/peer/cluster_clock.h"
#include "replication/peer/majority_log.h"
#include "replication/peer/remote_log.h"
#include "replication/peer_endpoints.h"
#include "replication/state/state_store.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr Milliseconds kSaveInterval{500};
// A restart or a recovery applies these again from etcd's log.
constexpr Sequence kMaxUnsavedEntryCount = 5'000;
constexpr Milliseconds kRegistrationInterval{200};
constexpr Milliseconds kRegistrationTimeout{5'000};
constexpr Milliseconds kTimeoutPerExtraPart{500};
constexpr Milliseconds kFormatLevelCallTimeout{2'000};

// A node that has not been current for this long takes a barrier before it submits. Its request id
// is then within the request window, and a node with no quorum fails before anything is appended.
constexpr std::chrono::seconds kMaxBarrierAge{2};

// An edge's attempt includes a voter's attempt and a wide-area round trip.
Milliseconds get_attempt_timeout(const ReplicaOptions& options) {
  const Milliseconds timeout = options.etcd.election_timeout * 3 / 5;
  return options.self.role == Role::voter ? timeout : 2 * timeout;
}

ReplicaOptions check_options(ReplicaOptions options) {
  if (options.initial_voters.empty()) {
    throw Error(ErrorCode::invalid_input, "node {} has no voters configured", options.self.name);
  }
  if (options.self.role == Role::edge &&
      std::ranges::count(options.initial_voters, options.self.name, &Member::name) > 0) {
    throw Error(ErrorCode::invalid_input, "edge {} has the name of a voter", options.self.name);
  }
  create_directories_durably(options.data_directory);
  return options;
}

// A node with a full disk still starts, and rebuilds its state in memory.
State load_state(StateStore& store) {
  try {
    return store.load();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::io_failure) {
      throw;
    }
    spdlog::warn("starting without the stored replicated state: {}", error.what());
    return {};
  }
}

// A log goes back only while its voters are down, and no segment is committed afterwards until a
// majority has new incarnations.
bool may_have_rolled_back(const State& applied, const State& snapshot) {
  const std::vector<Member> voters = get_membership(snapshot).list_active_voters();
  const size_t restarted_count = std::ranges::count_if(voters, [&](const Member& voter) {
    return get_incarnation(applied, voter.name).id() != get_incarnation(snapshot, voter.name).id();
  });
  return restarted_count >= get_majority(voters.size());
}

}  // namespace

class Replica::Implementation {
 public:
  explicit Implementation(ReplicaOptions replica_options)
      : options(check_options(std::move(replica_options))),
        store(get_state_directory(options)),
        applied_state(load_state(store), is_voter() ? options.retained_entry_count : 0),
        peers(options, applied_state),
        clock(peers),
        etcd(is_voter() ? std::make_unique<EtcdClient>(options) : nullptr),
        slow_voters(is_voter() ? nullptr : std::make_unique<SlowVoterMonitor>(peers)),
        remote_log(is_voter() ? nullptr : std::make_unique<RemoteLog>(peers, *slow_voters)),
        position_file(is_voter() ? std::make_unique<PositionFile>(options, applied_state)
                                 : nullptr),
        supervisor(is_voter() ? std::make_unique<EtcdSupervisor>(options, applied_state, *etcd,
                                                                 peers, *position_file, store)
                              : nullptr),
        latency_monitor(
            is_voter() ? std::make_unique<LatencyMonitor>(
                             options, peers, [this] { return supervisor->is_probed_follower(); })
                       : nullptr),
        majority_log(is_voter() ? make_majority_log() : nullptr),
        barrier(get_log(), applied_state, get_attempt_timeout(options)),
        appender(get_log(), get_attempt_timeout(options)),
        follower(get_log(), applied_state, make_follower_callbacks()) {}

  bool is_voter() const { return options.self.role == Role::voter; }

  Log& get_log() const { return is_voter() ? static_cast<Log&>(*majority_log) : *remote_log; }

  std::unique_ptr<MajorityLog> make_majority_log() {
    const auto update_marker = [this] {
      supervisor->get_report();
      if (!supervisor->is_trusted()) {
        throw Error(ErrorCode::unavailable, "voter {} has not rejoined yet", options.self.name);
      }
    };
    return std::make_unique<MajorityLog>(
        options.self.name, *etcd, applied_state, peers, *position_file,
        MajorityLog::Callbacks{update_marker, [this] { supervisor->report_corruption(); },
                               [this] { return supervisor->is_member_responsive(); }});
  }

  LogFollower::Callbacks make_follower_callbacks() {
    // An edge receives only entries that a voter has published.
    return {.offer_state =
                [this](StatePtr state) {
                  if (!is_voter()) {
                    applied_state.publish(std::move(state));
                  }
                },
            .fetch_snapshot =
                [this](const std::stop_token& token) { return peers.fetch_snapshot(token); },
            .fetch_later_history = std::bind_front(&VoterClient::fetch_later_history, &peers),
            // The rejoin rules keep the log from going back without this voter.
            .may_have_rolled_back =
                [this](const State& snapshot) {
                  return !is_voter() && may_have_rolled_back(*applied_state.get(), snapshot);
                },
            .leave_history = [this](const State& snapshot) { leave_history(snapshot); },
            .report_corruption =
                [this] {
                  if (supervisor) {
                    supervisor->report_corruption();
                  }
                }};
  }

  void leave_history(const State& snapshot) {
    const std::scoped_lock lock(store_mutex);
    store.save(snapshot);
    spdlog::warn("leaving history {} at log entry {}: the cluster is in history {}",
                 get_history_id(*applied_state.get()).to_hex(),
                 applied_state.get()->get_position().sequence, get_history_id(snapshot).to_hex());
    has_left_history = true;
    applied_state.close();
    barrier.stop();
  }

  void save_state() {
    const std::scoped_lock lock(store_mutex);
    StatePtr state = applied_state.get();
    if (recovery_point && state->get_position().sequence <=
                              recovery_point->get_position().sequence + kMaxUnsavedEntryCount) {
      state = recovery_point;
    }
    if (!has_left_history && state->get_position().sequence > durable_sequence) {
      store.save(*state);
      durable_sequence = state->get_position().sequence;
    }
  }

  // Returns false if no voter has answered.
  bool try_register_edge(const std::stop_token& stop_token) {
    for (const Member& voter : peers.list_other_voters()) {
      try {
        peers.call(voter, RegisterEdgeCall{options.self}, get_deadline_after(kRegistrationTimeout),
                   stop_token);
        return true;
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::unavailable) {
          throw;
        }
      }
    }
    return false;
  }

  std::string get_problem() const {
    const std::string problem = supervisor ? supervisor->get_problem() : "";
    return problem.empty() ? follower.get_problem() : problem;
  }

  const ReplicaOptions options;
  std::mutex store_mutex;  // Guards `store` and `recovery_point`.
  StateStore store;
  StatePtr recovery_point;  // Null if none has been set.
  std::atomic<bool> has_left_history = false;
  AppliedState applied_state;
  std::atomic<Sequence> durable_sequence = applied_state.get()->get_position().sequence;
  VoterClient peers;
  ClusterClock clock;
  const std::unique_ptr<EtcdClient> etcd;                 // Null on an edge.
  const std::unique_ptr<SlowVoterMonitor> slow_voters;    // Null on a voter.
  const std::unique_ptr<RemoteLog> remote_log;            // Null on a voter.
  const std::unique_ptr<PositionFile> position_file;      // Null on an edge.
  const std::unique_ptr<EtcdSupervisor> supervisor;       // Null on an edge.
  const std::unique_ptr<LatencyMonitor> latency_monitor;  // Null on an edge.
  const std::unique_ptr<MajorityLog> majority_log;        // Null on an edge.
  OutageTracker outage_tracker;
  ReadBarrier barrier;
  Appender appender;
  LogFollower follower;

  // These call the Replica, so it starts and stops them.
  std::optional<PeriodicTask> save_task;
  std::optional<LeaderTasks> leader_tasks;
  std::optional<PeriodicTask> registration_task;
};

Replica::Replica(ReplicaOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {
  Implementation& parts = *implementation_;
  parts.save_task.emplace("state save", kSaveInterval,
                          [&parts](const std::stop_token& /*stop_token*/) { parts.save_state(); });
  if (parts.is_voter()) {
    parts.leader_tasks.emplace(*this, *parts.etcd, *parts.supervisor, parts.peers,
                               *parts.latency_monitor);
    return;
  }
  // An edge lists itself once per start, so that clients and other edges can discover it.
  parts.registration_task.emplace(
      "edge registration", kRegistrationInterval,
      [this, is_listed = false](const std::stop_token& stop_token) mutable {
        if (!is_listed && get_membership().version > 0) {
          is_listed = implementation_->try_register_edge(stop_token);
        }
      });
}

Replica::~Replica() {
  stop();
}

void Replica::stop() {
  Implementation& parts = *implementation_;
  parts.applied_state.close();
  parts.barrier.stop();
  parts.registration_task.reset();
  parts.leader_tasks.reset();
  parts.save_task.reset();
  if (parts.supervisor) {
    parts.supervisor->stop();
  }
  try {
    parts.save_state();
  } catch (const Error& error) {
    spdlog::warn("cannot save the replicated state: {}", error.what());
  }
}

bool Replica::has_left_history() const {
  return implementation_->has_left_history;
}

void Replica::inspect_foreign_membership(const Membership& membership, std::string_view source) {
  implementation_->supervisor->get_history_fence().inspect_membership(membership, source);
}

void Replica::set_recovery_point(StatePtr state) {
  const std::scoped_lock lock(implementation_->store_mutex);
  implementation_->recovery_point = std::move(state);
}

std::vector<PeerEndpoint> Replica::get_peer_endpoints() {
  Implementation& parts = *implementation_;
  std::vector<PeerEndpoint> endpoints;
  if (parts.is_voter()) {
    endpoints = make_voter_endpoints({*this, parts.applied_state, *parts.etcd, *parts.supervisor,
                                      *parts.latency_monitor, parts.clock, *parts.majority_log,
                                      parts.barrier, parts.peers, *parts.position_file});
  } else {
    endpoints = make_edge_endpoints(parts.applied_state);
  }
  endpoints.push_back(make_announcement_endpoint(parts.peers));
  endpoints.push_back(make_format_level_endpoint());
  return endpoints;
}

StatePtr Replica::get_state() const {
  return implementation_->applied_state.get();
}

StatePtr Replica::pass_read_barrier(Milliseconds timeout) {
  if (implementation_->supervisor) {
    implementation_->supervisor->get_history_fence().check_not_superseded();
  }
  try {
    StatePtr state = implementation_->barrier.read_current_state(get_deadline_after(timeout));
    if (implementation_->supervisor) {
      implementation_->supervisor->report_current_state();
    }
    implementation_->outage_tracker.record_success();
    return state;
  } catch (const Error&) {
    implementation_->outage_tracker.record_failure(Clock::now());
    if (const std::string problem = implementation_->get_problem(); !problem.empty()) {
      throw Error(ErrorCode::unavailable, "node {} is not current: {}", get_options().self.name,
                  problem);
    }
    throw;
  }
}

StatePtr Replica::wait_for_sequence(Sequence sequence, Deadline deadline,
                                    const std::stop_token& stop_token) const {
  return implementation_->applied_state.wait_for(sequence, deadline, stop_token);
}

Bytes Replica::submit_encoded(ByteView encoded_command, Milliseconds timeout) {
  if (encoded_command.size() > kMaxCommandBytes) {
    throw Error(ErrorCode::limit_exceeded, "the transaction has {}, and the limit is {}",
                format_byte_count(encoded_command.size()), format_byte_count(kMaxCommandBytes));
  }
  Implementation& parts = *implementation_;
  if (!parts.is_voter()) {
    throw Error(ErrorCode::permission_denied, "edge {} cannot append to the log; ask a voter",
                parts.options.self.name);
  }
  const bool is_recently_current =
      Clock::now() - parts.barrier.get_last_success_time() < kMaxBarrierAge;
  StatePtr state = is_recently_current ? get_state() : read_current_state(timeout);

  const RequestId id{state->get_position().sequence, generate_nonce()};
  const auto request =
      std::make_shared<const Appender::Request>(split_request(id, encoded_command));
  const Deadline deadline =
      get_deadline_after(timeout + (request->size() - 1) * kTimeoutPerExtraPart);
  parts.appender.enqueue(request);
  while (Clock::now() < deadline && !parts.applied_state.is_closed()) {
    state = wait_for_change(state->get_position().sequence, deadline);
    if (const std::optional<Outcome> outcome = find_outcome(*state, id)) {
      return outcome->get_result();
    }
  }
  throw Error(ErrorCode::unavailable,
              "no quorum confirmed the change within {}; it may or may not take effect",
              format_duration(timeout));
}

FormatLevel Replica::read_supported_format_level(const Member& member,
                                                 const std::stop_token& stop_token) {
  return implementation_->peers.call(member, ReadFormatLevelCall{},
                                     get_deadline_after(kFormatLevelCallTimeout), stop_token);
}

Membership Replica::get_membership() const {
  return implementation_->peers.get_membership();
}

bool Replica::is_voter_slow(const std::string& name) const {
  return implementation_->slow_voters && implementation_->slow_voters->is_slow(name);
}

bool Replica::is_voter_degraded(const std::string& name) const {
  return implementation_->latency_monitor && implementation_->latency_monitor->is_degraded(name);
}

bool Replica::has_degraded_disk() const {
  return implementation_->latency_monitor && implementation_->latency_monitor->has_degraded_disk();
}

int64_t Replica::get_unix_time() {
  return implementation_->clock.get_unix_time();
}

int64_t Replica::get_max_unix_time() {
  return implementation_->clock.get_max_unix_time();
}

ReplicaStatus Replica::get_status() const {
  const Implementation& parts = *implementation_;
  const StatePtr state = get_state();
  const Membership membership = replication::get_membership(*state);
  const Member* self = membership.find_member(parts.options.self.name);
  return {.applied_sequence = state->get_position().sequence,
          .durable_sequence = parts.durable_sequence,
          .is_leader = parts.supervisor && parts.supervisor->is_leader(),
          .has_joined = self != nullptr && self->phase == MemberPhase::active &&
                        (!parts.supervisor || parts.supervisor->is_trusted()),
          .problem = parts.get_problem()};
}

BarrierCounts Replica::get_barrier_counts() const {
  const MajorityLog* log = implementation_->majority_log.get();
  return log == nullptr
             ? BarrierCounts{}
             : BarrierCounts{log->get_staged_round_count(), log->get_proposed_round_count()};
}

void Replica::check_write_quorum(Milliseconds timeout) const {
  if (!implementation_->supervisor || has_probed_quorum()) {
    return;
  }
  try {
    implementation_->etcd->read_head(get_deadline_after(timeout), {});
  } catch (const Error& error) {
    throw Error(ErrorCode::unavailable, "voter {} has no quorum for writes: {}",
                get_options().self.name, error.what());
  }
}

std::chrono::seconds Replica::get_retry_hint() const {
  return implementation_->outage_tracker.get_hint(Clock::now(), generate_nonce());
}

bool Replica::has_probed_quorum() const {
  return implementation_->supervisor && implementation_->supervisor->has_probed_quorum();
}

const ReplicaOptions& Replica::get_options() const {
  return implementation_->options;
}

}  // namespace weir::replication
