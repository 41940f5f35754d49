#pragma once

#include "server/native/slice_caches.h"
#include "server/repository/registry.h"
#include "wire/checkout.h"

namespace weir::server {

// Builds records before the fleet asks for them. It only warms caches, so a failure costs only
// time. Thread-safe.
//
// After a large push to a branch other than the default one, a voter builds all records of that
// branch's merge, since a small sync gets all of its slices from one node. A voter ignores moves of
// the default branch, where it would compete with the syncs that have begun (journal/ablation.md).
//
// After a large move of the default branch, an edge fetches the slices that clients' affinity sends
// to it, so that they cross the wide-area link before clients ask.
class SliceCacheWarmer {
 public:
  using BundlePreparer = std::function<void(Repository&, const TreePair&, const std::stop_token&)>;

  // The arguments must outlive the warmer. A voter calls `prepare_bundle` with the trees of each
  // branch whose records it has built.
  SliceCacheWarmer(RepositoryRegistry& repositories, SliceCaches& caches,
                   BundlePreparer prepare_bundle, Metrics& metrics);

 private:
  void follow_branches(const std::stop_token& stop_token);
  void follow_repository(const replication::State& state,
                         const replication::RepositoryRecord& record,
                         const std::stop_token& stop_token);
  void warm_move(Repository& repository, const git::ObjectId& old_commit,
                 const git::ObjectId& new_commit, const std::stop_token& stop_token);
  std::vector<wire::CheckoutSlice> list_own_slices(const wire::CheckoutPlan& plan) const;

  RepositoryRegistry& repositories_;
  replication::ReplicatedLog& log_;
  SliceCaches& caches_;
  const BundlePreparer prepare_bundle_;
  const bool is_edge_;
  prometheus::Counter& move_count_;

  // Used by `branch_task_` only.
  replication::Sequence followed_sequence_ = 0;
  uint64_t followed_change_id_ = UINT64_MAX;
  std::map<replication::RepositoryId, git::ObjectId> tips_;  // Only on an edge.

  PeriodicTask branch_task_;
};

}  // namespace weir::server
