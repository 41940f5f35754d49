#include "server/node/node.h"

#include <spdlog/spdlog.h>

#include "net/offline.h"
#include "server/admin/backup_routes.h"
#include "server/admin/member_routes.h"
#include "server/admin/ref_routes.h"
#include "server/admin/repository_routes.h"
#include "server/admin/sign_in_routes.h"
#include "server/admin/site_routes.h"
#include "server/admin/status_routes.h"
#include "server/admin/token_routes.h"
#include "server/browse/routes.h"
#include "server/durability/drain_notifier.h"
#include "server/durability/history_index_copy.h"
#include "server/durability/segment_routes.h"
#include "server/edge/range_routes.h"
#include "server/large_files/routes.h"
#include "server/locks/routes.h"
#include "server/maintenance/routes.h"
#include "server/native/routes.h"
#include "server/node/degraded_reads.h"
#include "server/node/node_metrics.h"
#include "server/node/probe_routes.h"
#include "server/node/service_manager.h"
#include "server/prefetch/routes.h"
#include "server/promises/routes.h"
#include "server/push/receive_pack.h"
#include "server/swarm/routes.h"
#include "server/tier/routes.h"
#include "server/upload_pack/routes.h"
#include "server/watch/routes.h"
#include "server/web/routes.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::server {
namespace {

// A process that has just been killed holds the lock until its last thread has exited.
constexpr std::chrono::seconds kLockTimeout{3};
constexpr Milliseconds kLockPollInterval{50};
constexpr std::chrono::seconds kCleanupInterval{1};
constexpr std::chrono::seconds kRepairInterval{2};

// A node removes the files that it does not recognize from these subdirectories. It creates `lock`
// before them, so without that file their content is another program's.
void check_directory_ownership(const Path& directory) {
  if (std::filesystem::is_regular_file(directory / "lock")) {
    return;
  }
  for (const char* name : {"bundles", "cache", "object-store-cache", "repositories"}) {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(directory / name, ignored)) {
      if (entry.path().filename() != "lost+found") {
        throw Error(
            ErrorCode::conflict,
            "data directory {} has no file 'lock', so {} may be another program's, and this "
            "node could delete it. Choose an empty directory, or create 'lock' if the data is this "
            "node's",
            quote_text(directory.string()), quote_text(entry.path().string()));
      }
    }
  }
}

File lock_data_directory(const Path& directory) {
  create_directories_durably(directory);
  check_directory_ownership(directory);
  File lock = File::open(directory / "lock", OpenMode::read_write_or_create);
  if (!poll_until([&] { return lock.try_lock(); }, kLockTimeout, kLockPollInterval)) {
    throw Error(ErrorCode::conflict, "another process is using data directory {}",
                directory.string());
  }
  return lock;
}

uint64_t get_tail_cache_bytes(const StorageConfig& config) {
  return config.edge_cache_bytes / TailEvictor::kCacheShareDivisor;
}

std::unique_ptr<EdgeCache> make_edge_cache(const NodeConfig& config, PeerClient& peers,
                                           Metrics& metrics) {
  if (!peers.is_edge()) {
    return nullptr;
  }
  return std::make_unique<EdgeCache>(
      config.replica.data_directory / "cache",
      config.storage.edge_cache_bytes - get_tail_cache_bytes(config.storage), peers, metrics);
}

ScrubRate get_scrub_rate(const StorageConfig& config) {
  return {config.scrub_interval, config.scrub_bytes_per_second};
}

}  // namespace

Node::Node(NodeConfig config)
    : config_(std::move(config)),
      directory_lock_(lock_data_directory(config_.replica.data_directory)),
      admission_(config_.admission),
      disk_(config_.replica.data_directory, config_.storage.reserved_bytes),
      replica_(config_.replica),
      peers_(replica_, node_sites_, admission_),
      edge_cache_(make_edge_cache(config_, peers_, metrics_)),
      fetcher_(peers_, edge_cache_.get()),
      tier_(make_tier_access()),
      caches_(std::make_shared<storage::StorageCaches>(config_.caches)),
      repositories_(config_.replica.data_directory / "repositories", replica_,
                    tier_ ? static_cast<SegmentSupplier&>(tier_->supplier) : fetcher_, caches_),
      incarnation_(replica_),
      receiver_(incarnation_, disk_),
      transport_(peers_),
      replicator_(receiver_, transport_, metrics_),
      cleaner_(incarnation_, borrowers_, disk_, metrics_),
      repair_(disk_, metrics_),
      tier_worker_(make_tier_worker()),
      pushes_(replicator_, disk_,
              {.limits = config_.push_limits, .target_segment_bytes = config_.push_segment_bytes},
              metrics_),
      forwarder_(replica_, peers_, disk_),
      readiness_{replica_, repositories_, incarnation_, disk_},
      tail_evictor_(get_tail_cache_bytes(config_.storage)),
      cleanup_task_("segment cleanup", kCleanupInterval,
                    [this](const auto&) { remove_unneeded_files(); }),
      scrubber_(repositories_, get_scrub_rate(config_.storage), metrics_),
      maintainer_(repositories_, replicator_, disk_, config_.object_store.min_segment_bytes,
                  metrics_),
      slice_caches_(config_.storage.slice_cache_bytes, peers_, edge_cache_.get(), metrics_),
      bundles_(config_.replica.data_directory / "bundles", config_.storage.bundle_cache_bytes,
               {repositories_, admission_, peers_, slice_caches_, disk_, metrics_}),
      authorizer_(config_.is_authentication_disabled
                      ? nullptr
                      : std::make_unique<TokenAuthorizer>(replica_, offline_)),
      dispatcher_(authorizer_
                      ? Authorizer(std::bind_front(&TokenAuthorizer::authorize, authorizer_.get()))
                      : authorize_everyone,
                  peers_.is_edge() ? std::bind_front(&VoterForwarder::forward_to_voter, &forwarder_)
                                   : net::Handler(),
                  replica_, admission_, sites_, metrics_) {
  if (!peers_.is_edge()) {
    repair_task_.emplace("segment repair", kRepairInterval,
                         std::bind_front(&Node::repair_segments, this));
    recovery_point_.emplace(repositories_);
  }
  CacheBudget::get_process_budget().set_limit_bytes(config_.cache_memory_bytes -
                                                    config_.caches.chunk_index_cache_bytes);
  register_routes();
  observe_process(metrics_, config_.replica.self);
  observe_replica(metrics_, replica_);
  observe_admission(metrics_, admission_);
  observe_storage(metrics_, repositories_, disk_, *caches_);
  if (tier_worker_) {
    tier_worker_->wait_for_history_check();
  }
  server_.emplace(net::HttpServerOptions{.address = config_.listen_address,
                                         .tls = config_.replica.tls,
                                         .max_connection_count = config_.max_connection_count,
                                         .is_essential = is_essential_request},
                  std::bind_front(&Node::handle_request, this));
  observe_http_server(metrics_, *server_);
  spdlog::info("weir {} serves as {} on {}", WEIR_VERSION, to_string(config_.replica.self.role),
               config_.listen_address.to_string());
}

Node::~Node() {
  // Requests and background tasks that wait for the cluster fail at once after this.
  drain_source_.request_stop();
  maintainer_.stop();
  if (tier_) {
    tier_->bucket.stop();
  }
  token_exchange_.stop();
  peers_.stop();
  replica_.stop();
  server_->stop(Clock::now());
}

void Node::drain_requests() {
  // For what follows the drain: stopping etcd and syncing the state.
  constexpr std::chrono::seconds kExitTimeout{30};
  spdlog::info("draining requests; one that stalls for {} is cut",
               format_duration(config_.drain_timeout));
  drain_source_.request_stop();
  if (has_left_history()) {
    // Its responses describe an abandoned history, and must not delay the restart for long.
    server_->stop(get_deadline_after(config_.drain_timeout));
  } else {
    std::optional<DrainNotifier> notifier;
    server_->drain_connections(config_.drain_timeout, [&] {
      extend_stop_timeout(kExitTimeout);
      if (!notifier) {
        notifier.emplace(peers_);
      }
    });
    server_->stop(Clock::now());
  }
  if (recovery_point_) {
    recovery_point_->advance_point();
  }
}

std::unique_ptr<TierAccess> Node::make_tier_access() {
  if (peers_.is_edge() || config_.object_store.url.empty()) {
    return nullptr;
  }
  return std::make_unique<TierAccess>(config_.object_store, replica_, fetcher_, disk_, metrics_);
}

std::unique_ptr<TierWorker> Node::make_tier_worker() {
  if (!tier_) {
    return nullptr;
  }
  return std::make_unique<TierWorker>(*tier_, repositories_, replicator_, borrowers_,
                                      get_scrub_rate(config_.storage), metrics_);
}

void Node::remove_unneeded_files() {
  const std::vector<RepositoryPointer> repositories = repositories_.list_repositories();
  if (peers_.is_edge() && repositories_.is_loaded()) {
    tail_evictor_.evict_tails(repositories);
  }
  cleaner_.clean_repositories(repositories, Clock::now());
}

void Node::repair_segments(const std::stop_token& stop_token) {
  if (repositories_.is_loaded()) {
    incarnation_.record_in_log();
  }
  for (const RepositoryPointer& repository : repositories_.list_repositories()) {
    repair_.repair_repository(*repository, stop_token);
  }
}

void Node::handle_request(net::Request& request, net::Response& response) {
  if (const std::optional<Milliseconds> duration = offline_.find_offline_duration()) {
    response.headers.set(net::kOfflineHeader, std::to_string(*duration / std::chrono::seconds(1)));
  }
  dispatcher_.handle_request(request, response);
}

void Node::start_edge_services() {
  read_through_.emplace(repositories_, *edge_cache_, peers_, admission_, metrics_)
      .wrap_routes(router_.get_routes(), forwarder_);
  cache_seeder_.emplace(*edge_cache_, repositories_, metrics_);
  forwarder_.set_upload_listener(std::bind_front(&CacheSeeder::keep_upload, &*cache_seeder_));
  if (!config_.preload.branches.empty()) {
    preloader_.emplace(config_.preload, *edge_cache_, repositories_, metrics_);
  }
}

void Node::register_routes() {
  for (replication::PeerEndpoint& endpoint : replica_.get_peer_endpoints()) {
    router_.add_route({endpoint.method, endpoint.path,
                       endpoint.is_open_to_edges ? Access::member : Access::peer,
                       std::move(endpoint.handler)});
  }
  register_range_routes(router_, repositories_, edge_cache_.get());
  forwarder_.register_routes(router_, repositories_);
  register_probe_routes(router_, readiness_, metrics_);
  register_segment_routes(router_, repositories_, receiver_);
  register_history_index_routes(router_, repositories_);
  register_drain_route(router_, replica_, borrowers_);
  register_upload_pack_routes(router_,
                              {repositories_, admission_, edge_cache_.get(), slice_caches_.trees});
  register_native_routes(router_, repositories_, admission_, slice_caches_,
                         std::bind_front(&BundleService::plan_many_trees, &bundles_));
  bundles_.register_routes(router_);
  register_receive_pack_routes(
      router_, {replica_, repositories_, admission_, peers_, disk_, replicator_, pushes_,
                forwarder_, metrics_, authorizer_ != nullptr});
  forward_reads_while_degraded(router_.get_routes(), replica_, forwarder_);
  register_large_file_routes(router_, {repositories_, admission_, edge_cache_.get(), pushes_,
                                       config_.push_limits, forwarder_});
  register_swarm_routes(router_, {replica_, peers_, repositories_, admission_, sites_, metrics_});
  register_repository_routes(router_, repositories_);
  register_status_routes(router_, {replica_, repositories_, peers_, disk_, cleaner_, tier_.get(),
                                   tier_worker_.get(), readiness_, maintainer_, sites_,
                                   [this] { return dispatcher_.describe_activity(); }});
  register_site_routes(router_, replica_);
  register_maintenance_routes(router_, {replica_, peers_, repositories_, maintainer_});
  register_tier_routes(router_, replica_, peers_, tier_ ? &tier_->bucket : nullptr);
  register_member_routes(router_, {replica_, repositories_, peers_});
  register_ref_routes(router_, {replica_, repositories_, pushes_, forwarder_});
  register_token_routes(router_, replica_);
  register_sign_in_routes(router_, replica_, token_exchange_);
  register_lock_routes(router_, {replica_, repositories_, admission_});
  register_lfs_lock_routes(router_, {replica_, repositories_, admission_});
  register_watch_routes(router_, replica_, admission_, drain_source_.get_token());
  register_promise_routes(router_, {replica_, repositories_, admission_});
  register_web_routes(router_);
  register_prefetch_routes(router_, {repositories_, admission_});
  register_browse_routes(router_, {repositories_, admission_, edge_cache_.get()});
  if (peers_.is_edge()) {
    start_edge_services();
  }
  register_backup_routes(router_, {replica_, repositories_, admission_, disk_, replicator_,
                                   tier_.get(), forwarder_, config_.sign_in.portable_text});
}

}  // namespace weir::server
