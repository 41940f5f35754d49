// The operator's last resort, when the rejoin rules can never be met: a new cluster of one voter,
// founded on what that voter has.
//
// etcd's own --force-new-cluster is not used, because it drops the entries after the commit index
// on disk, and etcd does not sync that index: the last acknowledged push would usually be lost.

#pragma once

#include "replication/options/replica_options.h"
#include "replication/state/state_store.h"
#include "replication/voter/absent_segments.h"
#include "replication/voter/log_replay.h"

namespace weir::replication {

enum class RecoveryKind : uint8_t {
  replacement,  // The old cluster's voters stop when they learn of the new history.
  clone,        // They go on.
};

class ClusterRecovery {
 public:
  // Reads the stored state and the later entries in etcd's files, and changes nothing.
  // Throws conflict if the node is running, or if a reachable voter has a quorum or a later log
  // position, and invalid_input if the node is not a voter or has no stored state.
  ClusterRecovery(ReplicaOptions options, SegmentFileCheck has_file);

  // What the new cluster starts with.
  const State& get_state() const { return state_; }
  const ReplayResult& get_replay_result() const { return replay_result_; }
  // The old cluster's members, with those that the membership file has added since the disk's time.
  Membership get_replaced_membership() const;
  const std::vector<IncompleteRepository>& get_incomplete_repositories() const {
    return incomplete_repositories_;
  }

  // Orders the new history after that of `membership`, whatever the clock says.
  void supersede_membership(const Membership& membership);

  // Makes this node the only voter of a new history. The old etcd directory is kept as
  // etcd.before-recovery. If it is interrupted, the node refuses to serve until a recovery has been
  // completed. With `drops_absent_segments`, each incomplete repository goes back to its complete
  // state, if it has one. Otherwise that state is kept in a file, for a later recovery.
  void execute(bool drops_absent_segments, RecoveryKind kind);

 private:
  void check_other_voters();
  void record_membership() const;
  void found_etcd_cluster() const;

  const ReplicaOptions options_;
  const File directory_lock_;
  StateStore store_;
  State state_;
  ReplayResult replay_result_;
  // The highest in the membership file or in a superseded membership, for a clock that is behind.
  uint64_t last_recovery_number_ = 0;
  std::vector<IncompleteRepository> incomplete_repositories_;
};

}  // namespace weir::replication
