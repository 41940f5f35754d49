#include "server/bundles/bundle_service.h"

#include "server/bundles/bundle_cutter.h"
#include "server/http/native_pattern.h"
#include "server/native/request_objects.h"
#include "server/peer/segment_protocol.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kRemovalInterval{1};
// The pieces that one request gets at once. Most of them are waits for other nodes.
constexpr size_t kLoadThreadCount = 8;
// Work ahead of a merge leaves the other cores to requests.
constexpr size_t kCoresPerPreparingThread = 4;

void send_piece(const PieceContent& content, net::Response& response) {
  content.write_to(response.start_stream(wire::kContentType, content.get_size()));
}

}  // namespace

BundleService::BundleService(const Path& directory, uint64_t capacity_bytes,
                             const BundleDependencies& dependencies)
    : repositories_(dependencies.repositories),
      admission_(dependencies.admission),
      diffs_(dependencies.caches.diffs),
      capacity_bytes_(capacity_bytes),
      store_(directory, capacity_bytes, dependencies.disk, dependencies.metrics),
      supplier_(store_, dependencies.caches, dependencies.peers, dependencies.metrics),
      planner_(dependencies.caches.diffs, dependencies.metrics),
      sent_bytes_(dependencies.metrics.add_counter("weir_bundle_sent_bytes_total",
                                                   "Bytes of bundles that were sent to clients")),
      removal_task_("bundle removal", kRemovalInterval,
                    std::bind_front(&BundleService::remove_obsolete_pieces, this)) {
  dependencies.metrics.observe_gauge(
      "weir_bundle_store_bytes", "Disk space of the stored pieces of bundles",
      [this] { return static_cast<double>(store_.get_used_bytes()); });
}

void BundleService::register_routes(Router& router) {
  router.add_route({"POST", make_native_pattern(wire::kBundlePlanEndpoint), Access::read,
                    std::bind_front(&BundleService::serve_plan, this)});
  router.add_route({"GET", make_native_pattern(wire::kBundlePieceEndpoint) + "/{key}", Access::read,
                    std::bind_front(&BundleService::serve_piece, this)});
  router.add_route(
      {"GET",
       fmt::format("{}{{repository_id}}/{}/{{key}}", kPeerRepositoriesPath, kPeerPieceEndpoint),
       Access::member, std::bind_front(&BundleService::serve_piece_to_peer, this)});
}

void BundleService::serve_plan(net::Request& request, net::Response& response) {
  const RepositoryPointer repository = repositories_.get_repository(request);
  const auto query = wire::BundleRequest::decode(request.read_body(wire::kMaxRequestBytes));
  const storage::ObjectReader reader = open_checkout_reader(*repository, query.checkout);
  const auto ticket = admission_.admit(CostClass::bulk);
  wire::BundlePlan plan = planner_.create_plan(*repository, reader, query);
  add_digests(*repository, query.min_digest_count, plan);
  response.send(wire::kContentType, plan.encode());
}

void BundleService::add_digests(Repository& repository, uint64_t min_digest_count,
                                wire::BundlePlan& plan) {
  std::vector<wire::BundlePiece*> awaited;
  for (size_t index = 0; index < plan.pieces.size(); ++index) {
    wire::BundlePiece& piece = plan.pieces[index];
    piece.digest = store_.find_digest(repository.get_id(), piece.key);
    if (piece.digest.empty() && index < min_digest_count) {
      awaited.push_back(&piece);
    }
  }
  if (!awaited.empty()) {
    const BlockingScope blocking;
    run_on_threads(awaited.size(), kLoadThreadCount, [&](size_t index) {
      wire::BundlePiece& piece = *awaited[index];
      piece.digest = supplier_.get_piece(ServablePiece::open(repository, piece.key)).get_digest();
    });
  }
}

void BundleService::serve_piece(net::Request& request, net::Response& response) {
  const RepositoryPointer repository = repositories_.get_repository(request);
  const ServablePiece piece = ServablePiece::open(*repository, read_key_parameter(request));
  const auto ticket = admission_.admit(CostClass::bulk);
  const PieceContent content = supplier_.get_piece(piece);
  send_piece(content, response);
  sent_bytes_.Increment(static_cast<double>(content.get_size()));
  response.wait_until_delivered();
}

void BundleService::serve_piece_to_peer(net::Request& request, net::Response& response) {
  const RepositoryPointer repository =
      repositories_.get_known_repository(request.get_unsigned_parameter("repository_id"));
  if (!repository->is_voter() && repository->is_cold()) {
    throw Error(ErrorCode::overloaded, "this edge is still loading the repository");
  }
  const PieceContent content =
      supplier_.get_piece(ServablePiece::open(*repository, read_key_parameter(request)));
  response.headers.set(kPieceDigestHeader, encode_hex(content.get_digest()));
  send_piece(content, response);
}

void BundleService::prepare_bundle(Repository& repository, const TreePair& trees,
                                   const std::stop_token& stop_token) {
  const storage::ObjectReader reader =
      open_reader_with_objects(repository, std::array{trees.base, trees.target});
  TreeDiffer differ(repository.get_id(), reader, diffs_);
  std::vector<Bytes> keys = list_bundle_keys(differ, trees);
  std::erase_if(keys, [&](const Bytes& key) { return !supplier_.is_owner(key); });
  std::atomic<uint64_t> loaded_bytes = 0;
  run_on_threads(keys.size(), get_core_count() / kCoresPerPreparingThread + 1, [&](size_t index) {
    if (!stop_token.stop_requested() && loaded_bytes < capacity_bytes_ / 2) {
      loaded_bytes += supplier_.get_piece(ServablePiece::open(repository, keys[index])).get_size();
    }
  });
}

// Objects expire only in a sweep, which starts an epoch.
void BundleService::remove_obsolete_pieces(const std::stop_token& stop_token) {
  store_.enforce_limit();
  if (!repositories_.is_loaded()) {
    return;
  }
  for (const replication::RepositoryId id : store_.list_repositories()) {
    const replication::StatePtr state = repositories_.get_replica().get_state();
    if (replication::is_repository_deleted(*state, id)) {
      store_.remove_pieces(id, [](ByteView) { return true; });
      checked_epochs_.erase(id);
      continue;
    }
    const replication::RepositoryRecord record = replication::get_repository(*state, id);
    const RepositoryPointer repository = repositories_.get_known_repository(id);
    const auto checked = checked_epochs_.find(id);
    if ((checked != checked_epochs_.end() && checked->second == record.epoch) ||
        record.is_sweeping || !repository->has_catalog(record)) {
      continue;
    }
    const storage::ObjectReader reader = repository->get_objects().open_reader();
    store_.remove_pieces(id, [&](ByteView key) {
      return !stop_token.stop_requested() &&
             !PieceKey::decode(reader.get_algorithm(), key).has_required_objects(reader);
    });
    checked_epochs_[id] = record.epoch;
  }
}

}  // namespace weir::server
