#include "server/bundles/bundle_service.h"

#include "server/bundles/joined_pieces.h"
#include "server/bundles/piece_inlining.h"
#include "server/diff/tree_selection.h"
#include "server/http/native_pattern.h"
#include "server/native/request_objects.h"
#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kRemovalInterval{1};

// `content` is a PieceContent or a JoinedPieces.
void send_piece(const auto& content, net::Response& response) {
  content.write_to(response.start_stream(wire::kContentType, content.get_size()));
}

}  // namespace

BundleService::BundleService(const Path& directory, uint64_t capacity_bytes,
                             const BundleDependencies& dependencies)
    : repositories_(dependencies.repositories),
      admission_(dependencies.admission),
      store_(directory, capacity_bytes, dependencies.disk, dependencies.metrics),
      supplier_(store_, dependencies.caches, dependencies.peers, dependencies.metrics),
      planner_(dependencies.caches, dependencies.metrics),
      warmer_(repositories_, supplier_, dependencies.caches, capacity_bytes, dependencies.metrics),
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

std::optional<wire::BundlePlan> BundleService::plan_many_trees(Repository& repository,
                                                               const storage::ObjectReader& reader,
                                                               const wire::BundleRequest& request) {
  try {
    wire::BundlePlan plan = planner_.create_plan(repository, reader, request);
    if (plan.count_trees() < kMinBundledTreeCount) {
      return std::nullopt;
    }
    sent_bytes_.Increment(static_cast<double>(inline_pieces(supplier_, repository, request, plan)));
    return plan;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::limit_exceeded && !is_unreadable(error)) {
      throw;
    }
    return std::nullopt;
  }
}

void BundleService::serve_plan(net::Request& request, net::Response& response) {
  const RepositoryPointer repository = repositories_.get_repository(request);
  const auto query = wire::BundleRequest::decode(request.read_body(wire::kMaxRequestBytes));
  const storage::ObjectReader reader = open_checkout_reader(*repository, query.checkout);
  const auto ticket = admission_.admit(CostClass::bulk);
  wire::BundlePlan plan = planner_.create_plan(*repository, reader, query);
  sent_bytes_.Increment(static_cast<double>(inline_pieces(supplier_, *repository, query, plan)));
  response.send(wire::kContentType, plan.encode());
}

void BundleService::serve_piece(net::Request& request, net::Response& response) {
  const RepositoryPointer repository = repositories_.get_repository(request);
  const auto send = [&](const auto& content) {
    send_piece(content, response);
    sent_bytes_.Increment(static_cast<double>(content.get_size()));
    response.wait_until_delivered();
  };
  Bytes key = read_key_parameter(request);
  if (std::optional<JoinedPieces> list = JoinedPieces::try_open(*repository, key)) {
    const auto ticket = admission_.admit(CostClass::bulk);
    list->load_pieces(supplier_);
    send(*list);
    return;
  }
  const ServablePiece piece = ServablePiece::open(*repository, std::move(key));
  const auto ticket = admission_.admit(CostClass::bulk);
  send(supplier_.get_piece(piece));
}

void BundleService::serve_piece_to_peer(net::Request& request, net::Response& response) {
  const RepositoryPointer repository =
      repositories_.get_known_repository(request.get_unsigned_parameter("repository_id"));
  if (!repository->is_voter() && repository->is_cold()) {
    throw Error(ErrorCode::overloaded, "this edge is still loading the repository");
  }
  const PieceContent content =
      supplier_.get_piece(ServablePiece::open(*repository, read_key_parameter(request)));
  response.headers.set(kPieceChecksumHeader, std::to_string(content.get_checksum()));
  send_piece(content, response);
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
