// Stops a voter whose cluster a recovery has replaced. Old voters that are started with their etcd
// data would otherwise form a second cluster, and acknowledge pushes that the recovered one lacks.
//
// The evidence is a membership of a later history that has the URL of one of this cluster's voters,
// and does not list this voter. A declared clone has other URLs, and so stops nothing. The finding
// is a file in the etcd directory: it outlasts a restart, and ends when the operator deletes that
// directory, as the runbook says, or recovers this voter.

#pragma once

#include "replication/peer/voter_client.h"

namespace weir::replication {

// Thread-safe.
class HistoryFence {
 public:
  // All arguments must outlive the fence.
  HistoryFence(const ReplicaOptions& options, const AppliedState& applied_state,
               VoterClient& peers);

  // Passes the membership of each other voter that answers to inspect_membership().
  void inspect_voters(const std::stop_token& stop_token);
  // `source` says where `membership` is from, for the operator.
  void inspect_membership(const Membership& membership, std::string_view source);

  // Records that the new, empty etcd directory is for the cluster of `membership`. Until a snapshot
  // arrives, the replicated state may be of an earlier history.
  void record_join(const Membership& membership) const;

  // Throws unavailable, with the cause and the remedy, if the cluster has been replaced.
  void check_not_superseded() const;

 private:
  const ReplicaOptions& options_;
  const AppliedState& applied_state_;
  VoterClient& peers_;
  const Path marker_path_;
  mutable std::mutex mutex_;             // Guards `evidence_`.
  std::optional<std::string> evidence_;  // The content of the marker file.
};

}  // namespace weir::replication
