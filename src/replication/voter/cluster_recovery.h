// The operator's last resort, when the rejoin rules can never be met: a new cluster of one voter,
// founded on what that voter has.
//
// etcd's own --force-new-cluster is not used, because it drops the entries after the commit index
// on disk, and etcd does not sync that index: the last acknowledged push would usually be lost.

#pragma once

#include "replication/options/replica_options.h"
#include "replication/state/state_store.h"

namespace weir::replication {

class ClusterRecovery {
 public:
  // Reads the stored state and the later entries in etcd's write-ahead log, and changes nothing.
  // Throws conflict if the node is running, or if a reachable voter has a quorum or a later log
  // position, and invalid_input if the node is not a voter or has no stored state.
  explicit ClusterRecovery(ReplicaOptions options);

  // What the new cluster starts with.
  const State& get_state() const { return state_; }

  // Makes this node the only voter of a new history. The old etcd directory is kept as
  // etcd.before-recovery. If it is interrupted, the node refuses to serve until a recovery has been
  // completed.
  void execute();

 private:
  void replay_write_ahead_log();
  void check_other_voters() const;
  void found_etcd_cluster() const;

  const ReplicaOptions options_;
  const File directory_lock_;
  StateStore store_;
  State state_;
};

}  // namespace weir::replication
