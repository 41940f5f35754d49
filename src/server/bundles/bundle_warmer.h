#pragma once

#include "server/bundles/piece_supplier.h"
#include "server/repository/registry.h"

namespace weir::server {

// Gets the pieces of a large update before the fleet asks for them. A failure costs only time.
// Thread-safe.
//
// After a large push to a branch other than the default one, a voter builds its share of the bundle
// from the merge base. It also computes the other deltas, since any of them may be in its share of
// the merge. A voter ignores moves of the default branch, where it would compete with the syncs
// that have begun (journal/ablation.md).
//
// After a large move of the default branch, an edge copies the pieces that clients' affinity sends
// to it, so that they cross the wide-area link before clients ask.
class BundleWarmer {
 public:
  // One move loads at most half of `store_bytes`. The arguments must outlive the warmer.
  BundleWarmer(RepositoryRegistry& repositories, PieceSupplier& supplier, SliceCaches& caches,
               uint64_t store_bytes, Metrics& metrics);

 private:
  void follow_branches(const std::stop_token& stop_token);
  void follow_repository(const replication::State& state,
                         const replication::RepositoryRecord& record,
                         const std::stop_token& stop_token);
  void warm_move(Repository& repository, const git::ObjectId& old_commit,
                 const git::ObjectId& new_commit, const std::stop_token& stop_token);

  RepositoryRegistry& repositories_;
  replication::ReplicatedLog& log_;
  SliceCaches& caches_;
  PieceSupplier& supplier_;
  const uint64_t store_bytes_;
  const bool is_edge_;
  prometheus::Counter& move_count_;

  // Used by `branch_task_` only.
  replication::Sequence followed_sequence_ = 0;
  uint64_t followed_change_id_ = UINT64_MAX;
  std::map<replication::RepositoryId, git::ObjectId> tips_;  // Only on an edge.

  PeriodicTask branch_task_;
};

}  // namespace weir::server
