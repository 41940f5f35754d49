#pragma once

#include "server/bundles/bundle_planner.h"
#include "server/bundles/bundle_warmer.h"
#include "server/http/router.h"
#include "server/repository/registry.h"

namespace weir::server {

struct BundleDependencies {
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  PeerClient& peers;
  SliceCaches& caches;
  const DiskSpace& disk;
  Metrics& metrics;
};

// The bundles of one node (docs/internals/bundles.md): their endpoints, the work ahead of a merge,
// and the removal of pieces whose objects are gone. Thread-safe.
class BundleService {
 public:
  // It keeps at most `capacity_bytes` of pieces in `directory`. The dependencies must outlive it.
  BundleService(const Path& directory, uint64_t capacity_bytes,
                const BundleDependencies& dependencies);

  // The service must outlive the handlers' calls.
  void register_routes(Router& router);

  // The TreeBundlePlanner of the native routes.
  std::optional<wire::BundlePlan> plan_many_trees(Repository& repository,
                                                  const storage::ObjectReader& reader,
                                                  const wire::BundleRequest& request);

 private:
  void serve_plan(net::Request& request, net::Response& response);
  void serve_piece(net::Request& request, net::Response& response);
  void serve_piece_to_peer(net::Request& request, net::Response& response);
  void remove_obsolete_pieces(const std::stop_token& stop_token);

  RepositoryRegistry& repositories_;
  AdmissionController& admission_;
  PieceStore store_;
  PieceSupplier supplier_;
  BundlePlanner planner_;
  BundleWarmer warmer_;
  prometheus::Counter& sent_bytes_;

  // The epoch of garbage collection at which each repository's pieces were last checked. Used by
  // `removal_task_` only.
  std::map<replication::RepositoryId, replication::Epoch> checked_epochs_;
  PeriodicTask removal_task_;
};

}  // namespace weir::server
