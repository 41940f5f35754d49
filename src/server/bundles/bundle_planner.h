#pragma once

#include "server/bundles/range_planner.h"
#include "server/metrics/metrics.h"
#include "server/native/slice_caches.h"
#include "server/repository/repository.h"
#include "wire/bundles.h"

namespace weir::server {

// Returns the trees of the ranges of `move`.
std::vector<TreePair> plan_tree_pairs(graph::HistoryIndex& history,
                                      const storage::ObjectReader& reader, const BundleRange& move,
                                      uint32_t snapshot_interval = kSnapshotInterval);

// Makes plans, with no piece inlined. Each bundle is cut once, so a plan of known bundles takes one
// lookup for each, and compares no trees. Thread-safe.
class BundlePlanner {
 public:
  // The arguments must outlive the planner.
  BundlePlanner(SliceCaches& caches, Metrics& metrics);

  // `reader` reads `repository`, and has the trees of `request`.
  wire::BundlePlan create_plan(Repository& repository, const storage::ObjectReader& reader,
                               const wire::BundleRequest& request);

 private:
  struct Query;
  // The repository, the base tree, the target tree, and the hash of the other arguments of a cut.
  using BundleKey = std::tuple<replication::RepositoryId, git::ObjectId, git::ObjectId, Bytes>;
  using PlanPointer = std::shared_ptr<const wire::BundlePlan>;

  // Returns nullopt if the shared bundles do not suit the request.
  std::optional<wire::BundlePlan> try_join_shared_bundles(const Query& query);
  // Merges the snapshot that starts `ranges` with the intervals after it, until the others are
  // small.
  void advance_snapshot(const Query& query, std::vector<TreePair>& ranges);
  PlanPointer get_bundle(const Query& query, const TreePair& trees);
  wire::BundlePlan cut_selected_objects(const Query& query, const TreePair& trees);

  SliceCaches& caches_;
  LruCache<BundleKey, wire::BundlePlan> bundles_;
  SingleFlight<BundleKey, PlanPointer> cuts_;
  prometheus::Counter& cut_count_;
  prometheus::Counter& shared_plan_count_;
  prometheus::Counter& direct_plan_count_;
};

}  // namespace weir::server
