#include "server/swarm/routes.h"

#include "net/address.h"
#include "server/http/native_pattern.h"
#include "server/swarm/buffered_call.h"
#include "server/swarm/node_keys.h"
#include "server/swarm/tracker.h"
#include "util/schema.h"
#include "wire/bundles.h"
#include "wire/large_files.h"
#include "wire/records.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxClaimBytes = 16 * kKibibyte;
constexpr size_t kMaxHostBytes = 128;
constexpr uint64_t kMaxPieceRequestBytes = kMebibyte;

// The endpoints whose responses any holder of a credential may have, and that stay right forever.
constexpr std::array kPieceEndpoints = {wire::kHistorySliceEndpoint, wire::kChunksEndpoint,
                                        wire::kObjectsEndpoint, wire::kBundlePieceEndpoint};

wire::proto::ClaimRequest read_claim(net::Request& request) {
  auto claim = parse_message<wire::proto::ClaimRequest>(request.read_body(kMaxClaimBytes));
  net::Address::parse(claim.host().address());
  if (claim.host().ByteSizeLong() > kMaxHostBytes ||
      std::cmp_greater(claim.piece_ids_size(), wire::kMaxPiecesPerClaim) ||
      std::cmp_greater(claim.connected_hosts_size(), wire::kMaxConnectedHostCount)) {
    throw Error(
        ErrorCode::limit_exceeded,
        "a claim exceeds the limit of {} bytes for its host, {} pieces or {} connected hosts",
        kMaxHostBytes, wire::kMaxPiecesPerClaim, wire::kMaxConnectedHostCount);
  }
  return claim;
}

// An absent object can be pushed later, and a signature would make its absence permanent.
void check_objects_present(ByteView records) {
  wire::RecordReader reader(records);
  while (const std::optional<wire::Record> record = reader.read_next()) {
    if (record->kind == wire::RecordKind::expired || record->kind == wire::RecordKind::unknown) {
      throw Error(ErrorCode::not_found, "a piece cannot have the absent object {}", record->id);
    }
  }
}

class SwarmService {
 public:
  SwarmService(Router& router, const SwarmDependencies& dependencies)
      : replica_(dependencies.replica),
        repositories_(dependencies.repositories),
        admission_(dependencies.admission),
        sites_(dependencies.sites),
        keys_(dependencies.replica, dependencies.peers, router),
        claimed_count_(dependencies.metrics.add_counter(
            "weir_swarm_claimed_pieces_total", "Pieces for which hosts asked this tracker.")),
        seeded_count_(dependencies.metrics.add_counter(
            "weir_swarm_seeded_pieces_total", "Pieces that this node signed and sent to hosts.")) {}

  void serve_claim(net::Request& request, net::Response& response) {
    const uint64_t repository_id = repositories_.get_repository(request)->get_id();
    const wire::proto::ClaimRequest claim = read_claim(request);
    if (claim.is_declared_site()) {
      sites_.check_host(request, claim.site(), net::Address::parse(claim.host().address()).host);
    }
    sites_.record_host_bytes(request, claim.received_host_bytes());
    std::vector<Bytes> node_keys = keys_.list_public_keys();
    const auto ticket = admission_.admit(CostClass::small);
    wire::proto::ClaimResponse result = tracker_.claim_pieces(repository_id, claim, Clock::now());

    wire::proto::SwarmTrust& trust = *result.mutable_trust();
    trust.set_repository_id(repository_id);
    trust.set_node_time(replica_.get_unix_time());
    trust.mutable_node_keys()->Add(node_keys.begin(), node_keys.end());
    wire::proto::CredentialTerms terms;
    terms.set_repository_id(repository_id);
    terms.set_key_digest(claim.host().key_digest());
    terms.set_expiry_time(trust.node_time() + wire::kCredentialLifetime.count());
    result.set_credential(wire::sign_credential(keys_.get_own_key(), terms));
    claimed_count_.Increment(claim.piece_ids_size());
    response.send(wire::kContentType, result.SerializeAsString());
  }

  void serve_piece(const net::Handler& handler, net::Request& request, net::Response& response) {
    const uint64_t repository_id = repositories_.get_repository(request)->get_id();
    const std::string prefix = fmt::format("{}{}", wire::kPathPrefix, wire::kPiecePrefix);
    const std::string endpoint = request.path.substr(request.path.find(prefix) + prefix.size());
    const Bytes body = request.read_body(kMaxPieceRequestBytes);
    const Bytes content = call_buffered(handler, request, body, response, wire::kMaxPieceBytes);
    if (endpoint == wire::kObjectsEndpoint) {
      check_objects_present(content);
    }
    // The handler has released its admission ticket. This ticket bounds the pieces that are
    // buffered for slow clients.
    const auto ticket = admission_.admit(CostClass::bulk);
    const Bytes header = wire::sign_piece(keys_.get_own_key(), repository_id,
                                          wire::compute_piece_id(endpoint, body), content);
    Sink& output = response.start_stream(wire::kContentType, header.size() + content.size());
    output.write(header);
    output.write(content);
    seeded_count_.Increment();
    response.wait_until_delivered();
    // If this node succeeds the tracker, hosts must still accept what the lost node has signed.
    keys_.list_public_keys();
  }

 private:
  replication::Replica& replica_;
  RepositoryRegistry& repositories_;
  AdmissionController& admission_;
  SiteService& sites_;
  NodeKeys keys_;
  SwarmTracker tracker_;
  prometheus::Counter& claimed_count_;
  prometheus::Counter& seeded_count_;
};

}  // namespace

void register_swarm_routes(Router& router, const SwarmDependencies& dependencies) {
  const auto service = std::make_shared<SwarmService>(router, dependencies);
  const std::string prefix = make_native_pattern("");
  const std::vector<Route> routes = router.get_routes();
  for (const Route& route : routes) {
    const std::string endpoint =
        route.pattern.starts_with(prefix) ? route.pattern.substr(prefix.size()) : "";
    if (std::ranges::count(kPieceEndpoints, endpoint.substr(0, endpoint.find('/'))) > 0) {
      router.add_route({route.method, fmt::format("{}{}{}", prefix, wire::kPiecePrefix, endpoint),
                        route.access,
                        std::bind_front(&SwarmService::serve_piece, service, route.handler)});
    }
  }
  router.add_route({"POST", make_native_pattern(wire::kClaimEndpoint), Access::read,
                    std::bind_front(&SwarmService::serve_claim, service)});
}

}  // namespace weir::server
