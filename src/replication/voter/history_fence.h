// Stops a voter whose cluster a recovery has replaced. Old voters that are started with their etcd
// data would otherwise form a second cluster, and acknowledge pushes that the recovered one lacks.
//
// The evidence is a membership of a later history that has the URL of one of this cluster's voters.
// A declared clone has other URLs, and so stops nothing. The finding is a file in the etcd
// directory: it outlasts a restart, and ends when the operator deletes that directory, as the
// runbook says, or recovers this voter.
//
// The recovery's number is also kept outside that directory, until the member next starts. With the
// directory deleted, the voter then neither joins nor confirms an earlier history.
//
// Two recoveries from one disk image can have the same number, so that neither is later. The
// evidence is then an active voter of this cluster that has a quorum in another etcd cluster.
//
// A member of the later history that returns with an earlier disk image is not stopped: it is not
// trusted, and the supervisor replaces its etcd member.

#pragma once

#include <functional>

#include "replication/peer/voter_client.h"

namespace weir::replication {

// Thread-safe.
class HistoryFence {
 public:
  // The references must outlive the fence. `is_trusted` says whether the etcd member may vote, and
  // `get_cluster_id` is EtcdSupervisor::get_trusted_cluster_id().
  HistoryFence(const ReplicaOptions& options, const AppliedState& applied_state, VoterClient& peers,
               std::function<bool()> is_trusted, std::function<uint64_t()> get_cluster_id);

  // Passes the newest known membership to inspect_membership().
  void inspect_announced_membership();
  // Passes the newest known membership, and that of each other voter that answers, to
  // inspect_membership().
  void inspect_voters(const std::stop_token& stop_token);
  // `source` says where `membership` is from, for the operator. A member with no name stands for a
  // voter that the recovery has replaced.
  void inspect_membership(const Membership& membership, std::string_view source);

  // For the leader: tells the replaced voters, which may not know any URL of this cluster.
  void announce_replacement(const std::stop_token& stop_token);
  void inspect_replacement(const AnnounceReplacementCall& call);

  // Whether `membership` is of a later history than this voter's etcd log. The Raft positions of
  // its voters must then not be compared with this voter's.
  bool has_log_of_earlier_history(const Membership& membership) const;

  // count_recoveries() of the history of this voter's etcd log, by its state and its join record.
  // It is a lower bound if the state has no membership.
  uint64_t read_log_recovery_number() const;

  // Returns a message for the operator if this voter has no log, and has known of a recovery that
  // is later than `recovery_number`. Otherwise the result is empty.
  std::string find_later_recovery(uint64_t recovery_number) const;
  // Call it when the member starts.
  void forget_later_recovery() const;

  // Stops this voter, whose log has forked from that of its cluster.
  void record_fork();
  bool has_forked() const;

  // Records that the new, empty etcd directory is for the cluster of `membership`. Until a snapshot
  // arrives, the replicated state may be of an earlier history.
  void record_join(const Membership& membership) const;

  // Throws unavailable, with the cause and the remedy, if the cluster has been replaced.
  void check_not_superseded() const;

 private:
  bool is_in_other_etcd_cluster(const Member& voter, const std::stop_token& stop_token) const;
  void record_evidence(std::string_view source);

  const ReplicaOptions& options_;
  const AppliedState& applied_state_;
  VoterClient& peers_;
  const std::function<bool()> is_trusted_;
  const std::function<uint64_t()> get_cluster_id_;
  const Path marker_path_;
  mutable std::mutex mutex_;
  std::optional<std::string> evidence_;  // The content of the marker file. Needs `mutex_`.
};

}  // namespace weir::replication
