#pragma once

#include "net/server/http_server.h"
#include "server/admin/readiness_check.h"
#include "server/auth/sign_in/token_exchange.h"
#include "server/auth/token_authorizer.h"
#include "server/auth/token_purger.h"
#include "server/bundles/bundle_service.h"
#include "server/durability/http_segment_transport.h"
#include "server/durability/segment_cleaner.h"
#include "server/durability/segment_fetcher.h"
#include "server/edge/read_through.h"
#include "server/edge/tail_evictor.h"
#include "server/maintenance/maintainer.h"
#include "server/maintenance/orphan_importer.h"
#include "server/node/config.h"
#include "server/node/request_dispatcher.h"
#include "server/peer/voter_forwarder.h"
#include "server/preload/cache_seeder.h"
#include "server/preload/preloader.h"
#include "server/push/push_service.h"
#include "server/repository/recovery_point.h"
#include "server/repository/scrubber.h"
#include "server/repository/segment_repair.h"
#include "server/sites/offline_monitor.h"
#include "server/tier/tier.h"

namespace weir::server {

// One running voter or edge. It owns every component; each depends only on those declared above it.
class Node {
 public:
  // Locks the data directory and starts to serve. It does not wait for a quorum.
  // Throws conflict if another process uses the directory.
  explicit Node(NodeConfig config);
  // Cuts the requests that are still in progress.
  ~Node();

  // Refuses new connections, and waits up to the drain timeout for the requests in progress.
  void drain_requests();

  // See Replica::has_left_history(). The node must then be replaced by a new one.
  bool has_left_history() const { return replica_.has_left_history(); }

  bool has_empty_state() const { return replica_.get_state()->get_position().sequence == 0; }
  const File& get_directory_lock() const { return directory_lock_; }

 private:
  void register_routes();
  void handle_request(net::Request& request, net::Response& response);
  void start_edge_services();
  std::unique_ptr<TierAccess> make_tier_access();
  std::unique_ptr<TierWorker> make_tier_worker();
  void remove_unneeded_files();
  void repair_segments(const std::stop_token& stop_token);

  const NodeConfig config_;
  const File directory_lock_;
  std::stop_source drain_source_;
  Metrics metrics_;
  AdmissionController admission_;
  const DiskSpace disk_;
  replication::Replica replica_;
  NodeSites node_sites_{replica_};
  OfflineMonitor offline_{replica_, node_sites_};
  PeerClient peers_;
  const std::unique_ptr<EdgeCache> edge_cache_;  // Null on a voter.
  SegmentFetcher fetcher_;
  const std::unique_ptr<TierAccess> tier_;  // Null without an object store.
  const std::shared_ptr<storage::StorageCaches> caches_;
  RepositoryRegistry repositories_;
  Incarnation incarnation_;
  SegmentReceiver receiver_;
  HttpSegmentTransport transport_;
  const SegmentReplicator replicator_;
  BorrowerPoll borrowers_{transport_, disk_};
  SegmentCleaner cleaner_;
  SegmentRepair repair_;
  const std::unique_ptr<TierWorker> tier_worker_;  // Null without an object store.
  PushService pushes_;
  VoterForwarder forwarder_;
  const ReadinessCheck readiness_;

  TailEvictor tail_evictor_;  // Used on an edge.
  PeriodicTask cleanup_task_;
  std::optional<ReadThrough> read_through_;  // Empty on a voter.
  std::optional<CacheSeeder> cache_seeder_;  // Empty on a voter.
  std::optional<Preloader> preloader_;       // Empty unless it is configured.
  Scrubber scrubber_;
  Maintainer maintainer_;
  OrphanImporter orphan_importer_{repositories_, replicator_, disk_};
  std::optional<PeriodicTask> repair_task_;             // Empty on an edge.
  std::optional<RecoveryPointTracker> recovery_point_;  // Empty on an edge.

  SliceCaches slice_caches_;
  BundleService bundles_;

  SiteService sites_{replica_, node_sites_, config_.trusted_proxies, metrics_};
  TokenExchange token_exchange_{config_.sign_in, replica_, metrics_};
  TokenPurger token_purger_{replica_, config_.sign_in.token_lifetime};
  const std::unique_ptr<TokenAuthorizer> authorizer_;  // Null with no_auth.
  RequestDispatcher dispatcher_;
  Router& router_ = dispatcher_.get_router();
  std::optional<net::HttpServer> server_;  // Started once the routes are complete.
};

}  // namespace weir::server
