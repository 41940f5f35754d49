#include "replication/voter/cluster_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/random.h"
#include "replication/etcd/etcd_process.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "replication/model/history.h"
#include "replication/peer/voter_client.h"
#include "replication/rejoin/marker_file.h"
#include "replication/rejoin/membership_file.h"
#include "replication/rejoin/position_file.h"
#include "replication/state/snapshot.h"
#include "replication/voter/start_checks.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kEtcdStartTimeout{60};
// Leaves room for later recoveries after one under a clock that was far ahead.
constexpr int64_t kMaxRecoveryNumberFromClock = int64_t{1} << 31;

File lock_stopped_voter(const ReplicaOptions& options) {
  if (options.self.role != Role::voter) {
    throw Error(ErrorCode::invalid_input, "node {} is an edge; only a voter can be recovered",
                options.self.name);
  }
  if (!std::filesystem::exists(get_state_directory(options))) {
    throw Error(ErrorCode::invalid_input,
                "data_directory {} of voter {} {}; check the path and its mount, or recover "
                "another voter",
                quote_text(options.data_directory.string()), options.self.name,
                is_directory(options.data_directory) ? "has no replicated state"
                                                     : "is not an existing directory");
  }
  std::optional<File> lock = try_lock_etcd_directory(options);
  if (!lock) {
    throw Error(ErrorCode::conflict, "the node with data_directory {} is running; stop it first",
                quote_text(options.data_directory.string()));
  }
  return std::move(*lock);
}

uint64_t get_recovery_number_from_clock() {
  const auto elapsed = std::chrono::duration_cast<std::chrono::seconds>(
      std::chrono::system_clock::now() - kRecoveryNumberEpoch);
  return std::clamp<int64_t>(elapsed.count(), 0, kMaxRecoveryNumberFromClock);
}

Path get_fallback_path(const ReplicaOptions& options) {
  return options.data_directory / "state.fallback";
}

}  // namespace

ClusterRecovery::ClusterRecovery(ReplicaOptions options, SegmentFileCheck has_file)
    : options_(std::move(options)),
      directory_lock_(lock_stopped_voter(options_)),
      store_(get_state_directory(options_)),
      state_(store_.load()) {
  find_etcd_program(options_);  // Before anything is changed.
  if (const std::optional<MembershipRecord> record = MembershipFile(options_).read()) {
    last_recovery_number_ = count_recoveries(record->membership);
  }
  check_other_voters();
  std::vector<State> states;
  if (const std::optional<Bytes> fallback = read_file_if_exists(get_fallback_path(options_))) {
    try {
      states.push_back(decode_snapshot(*fallback));
    } catch (const Error& error) {
      throw Error(error.get_code(), "{} is damaged; delete it: {}",
                  get_fallback_path(options_).string(), error.what());
    }
  }
  states.push_back(state_);
  replay_result_ = replay_log(get_etcd_directory(options_), states);
  state_ = states.back();
  if (state_.get_position().sequence == 0) {
    throw Error(ErrorCode::invalid_input, "voter {} has no replicated state; recover another voter",
                options_.self.name);
  }
  incomplete_repositories_ = find_incomplete_repositories(states, has_file);
}

void ClusterRecovery::check_other_voters() {
  const RaftPosition position = WalReader(get_etcd_directory(options_)).refresh().position;
  const AppliedState applied_state(state_, 0);
  VoterClient peers(options_, applied_state);
  for (const std::optional<VoterStatus>& status :
       peers.read_statuses(peers.list_other_voters(), {})) {
    if (status) {
      supersede_membership(status->membership);
    }
    if (status && status->report.has_quorum) {
      throw Error(ErrorCode::conflict,
                  "voter {} has a quorum, so there is nothing to recover; start this node",
                  status->report.name);
    }
    if (status && status->report.position > position) {
      throw Error(ErrorCode::conflict,
                  "voter {} has a later log position; recover that one instead",
                  status->report.name);
    }
  }
}

void ClusterRecovery::supersede_membership(const Membership& membership) {
  last_recovery_number_ = std::max(last_recovery_number_, count_recoveries(membership));
}

Membership ClusterRecovery::get_replaced_membership() const {
  Membership membership = get_membership(state_);
  if (const std::optional<MembershipRecord> record = MembershipFile(options_).read();
      record && record->history_id == get_history_id(state_) &&
      record->membership.version > membership.version) {
    std::ranges::copy(record->membership.members, std::back_inserter(membership.members));
  }
  return membership;
}

void ClusterRecovery::execute(bool drops_absent_segments, RecoveryKind kind) {
  State fallback = state_;
  for (const IncompleteRepository& repository : incomplete_repositories_) {
    if (repository.complete_state) {
      roll_back_repository(fallback, repository.record.id, *repository.complete_state);
    }
  }
  if (incomplete_repositories_.empty()) {
    std::filesystem::remove(get_fallback_path(options_));
  } else {
    write_file_atomically(get_fallback_path(options_), encode_snapshot(fallback));
  }
  if (drops_absent_segments) {
    state_ = std::move(fallback);
  }

  const Membership old_membership = get_replaced_membership();
  // Edges list themselves. Those of a cloned cluster's original must get no announcement.
  put_membership(state_, {.version = old_membership.version, .members = {options_.self}});
  begin_history(state_, std::max(last_recovery_number_ + 1, get_recovery_number_from_clock()));
  if (kind == RecoveryKind::replacement) {
    declare_replacement(state_, old_membership);
  } else {
    declare_clone(state_);
  }
  store_.save(state_);
  record_membership();
  PositionFile::remove_file(options_);

  MarkerFile(options_.runtime_directory, options_.data_directory).remove();
  archive_etcd_directory(options_);
  record_etcd_directory_owner(options_);
  found_etcd_cluster();
}

void ClusterRecovery::record_membership() const {
  try {
    MembershipFile(options_).update(get_history_id(state_), get_membership(state_));
  } catch (const Error& error) {
    if (std::filesystem::exists(options_.membership_file)) {
      throw;
    }
    spdlog::warn("this voter will wait for the others in its configuration; remove them: {}",
                 error.what());
  }
}

void ClusterRecovery::found_etcd_cluster() const {
  // A new token gives a new cluster id, so the old members cannot talk to this one.
  const EtcdBootstrap bootstrap{.is_new_cluster = true,
                                .cluster_token = std::to_string(generate_nonce())};
  EtcdProcess process(options_, bootstrap, directory_lock_);
  EtcdClient etcd(options_);
  while (!process.check_exit() && process.get_run_time() < kEtcdStartTimeout) {
    try {
      etcd.set_origin(state_.get_position());
      return;
    } catch (const Error&) {
      sleep_unless_stopped({}, kRetryDelay);
    }
  }
  throw Error(ErrorCode::io_failure,
              "the new etcd member did not start; see {}, then recover again",
              get_etcd_log_path(options_).string());
}

}  // namespace weir::replication
