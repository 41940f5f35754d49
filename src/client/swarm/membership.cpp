#include "client/swarm/membership.h"

#include "client/daemon/daemon_client.h"
#include "client/swarm/piece_server.h"
#include "net/address.h"
#include "util/schema.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kDaemonTimeout{5};
constexpr Milliseconds kClaimStallTimeout = std::chrono::seconds(2);
// After a pause this long, the next bulk transfer is probably among other hosts.
constexpr Milliseconds kStripeParentLifetime = std::chrono::seconds(60);
// Hosts arrive in another order for each claim, so earlier parents would give some of them several
// copies to send. This many pieces are worth new connections.
constexpr size_t kMinNewParentPieceCount = 64;
// The longest that a report of traffic delays the end of a command.
constexpr Milliseconds kMaxReportWait{200};

proto::ListenResponse start_listener(const std::string& address, uint16_t port,
                                     const Bytes& store_name, const StoreOptions& store) {
  proto::ListenRequest request;
  request.set_address(address);
  request.set_port(port);
  request.set_store_name(store_name);
  request.set_host_store_directory(store.user_directory);
  return parse_message<proto::ListenResponse>(
      call_daemon(kListenMethod, request.SerializeAsString(), kDaemonTimeout));
}

// Any reader of the repository can state any address, and only those in the site are contacted.
// The tracker has checked the hosts of a declared site.
bool is_in_site(const Site& site, const wire::proto::Host& host) {
  const std::optional<net::Url> url = net::Url::try_parse("https://" + host.address(), 0);
  return url && url->address.to_string() == host.address() &&
         (site.is_declared() || site.contains(url->address.host));
}

}  // namespace

uint64_t get_tracker_affinity(const Site& site) {
  return compute_checksum(site.name);
}

SwarmMembership::SwarmMembership(SitePosition position, uint16_t port, StoreOptions store,
                                 Remote remote, SwarmTraffic& traffic)
    : position_(std::move(position)),
      store_name_(compute_sha256(net::strip_credentials(remote.get_url()))
                      .substr(0, wire::kStoreNameBytes)),
      store_(std::move(store)),
      listener_(start_listener(position_.address, port, store_name_, store_)),
      // The first command has chosen the daemon's directory.
      pieces_({.user_directory = Path(listener_.piece_directory()).parent_path(),
               .max_bytes = store_.max_bytes},
              Path(listener_.piece_directory()).filename()),
      daemon_socket_(get_daemon_socket_path()),
      traffic_(traffic),
      remote_(std::move(remote)),
      downloader_(store_name_, pieces_, {listener_.certificate_file(), listener_.key_file()},
                  traffic) {}

SwarmMembership::~SwarmMembership() {
  if (report_.valid()) {
    report_.wait_for(kMaxReportWait);
    report_stop_source_.request_stop();
  }
}

bool SwarmMembership::is_current() const {
  return start_listener(position_.address, static_cast<uint16_t>(listener_.port()), store_name_,
                        store_)
             .key_digest() == listener_.key_digest();
}

Path SwarmMembership::get_piece_path(std::string_view file_name) const {
  return pieces_.get_path(file_name);
}

std::shared_ptr<const PieceLocks> SwarmMembership::open_piece_locks() const {
  PieceLocks::record_heartbeat(listener_.piece_directory());
  return std::make_shared<const PieceLocks>(listener_.piece_directory());
}

wire::proto::ClaimRequest SwarmMembership::make_claim_request() {
  wire::proto::ClaimRequest request;
  wire::proto::Host& host = *request.mutable_host();
  host.set_address(
      net::Address{position_.address, static_cast<uint16_t>(listener_.port())}.to_string());
  host.set_key_digest(listener_.key_digest());
  host.set_store_name(store_name_);
  request.set_host_protocol_version(wire::kHostProtocolVersion);
  request.set_site(position_.site.name);
  request.set_is_declared_site(position_.site.is_declared());
  request.set_received_host_bytes(traffic_.unreported_host_bytes.exchange(0));
  return request;
}

void SwarmMembership::start_traffic_report() {
  const std::scoped_lock lock(mutex_);
  const bool is_reporting =
      report_.valid() && report_.wait_for(Milliseconds(0)) != std::future_status::ready;
  if (is_reporting || traffic_.unreported_host_bytes == 0) {
    return;
  }
  // The future keeps the error of a failed report, and nothing reads it.
  const auto send_report = [this] {
    remote_.with_stop_token(report_stop_source_.get_token())
        .call_owner(wire::kClaimEndpoint, make_claim_request().SerializeAsString(),
                    get_tracker_affinity(position_.site), kClaimStallTimeout);
  };
  try {
    report_ = std::async(std::launch::async, send_report);
  } catch (const std::system_error&) {
    return;  // No thread can be started.
  }
}

std::vector<ClaimedPiece> SwarmMembership::claim_pieces(Remote& remote,
                                                        std::span<const PieceClaim> claims) {
  return claims_.send_requests(
      claims, remote.get_stop_token(),
      [&](const std::vector<PieceClaim>& batch) { return claim_batch(remote, batch); });
}

wire::proto::ClaimResponse SwarmMembership::send_claim(Remote& remote,
                                                       const wire::proto::ClaimRequest& request) {
  try {
    return parse_message<wire::proto::ClaimResponse>(
        remote.call_owner(wire::kClaimEndpoint, request.SerializeAsString(),
                          get_tracker_affinity(position_.site), kClaimStallTimeout),
        ErrorCode::corruption);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::conflict) {
      is_refused_ = true;
      try_notify(daemon_socket_, kLeaveMethod, store_name_);
    }
    throw;
  }
}

std::vector<ClaimedPiece> SwarmMembership::claim_batch(Remote& remote,
                                                       const std::vector<PieceClaim>& claims) {
  const Clock::time_point start_time = Clock::now();
  wire::proto::ClaimRequest request = make_claim_request();
  for (const PieceClaim& claim : claims) {
    request.add_piece_ids(claim.id);
  }
  request.set_is_bulk(std::ranges::any_of(claims, &PieceClaim::is_bulk));
  for (wire::proto::Host& host : downloader_.list_connected_hosts()) {
    *request.add_connected_hosts() = std::move(host);
  }
  if (request.is_bulk() && claims.size() < kMinNewParentPieceCount &&
      start_time - bulk_claim_time_ < kStripeParentLifetime) {
    *request.mutable_stripe_parents() = stripe_parents_;
  }

  const wire::proto::ClaimResponse response = send_claim(remote, request);
  if (std::cmp_not_equal(response.sources_size(), claims.size())) {
    throw Error(ErrorCode::corruption, "the tracker has answered for {} of {} pieces",
                response.sources_size(), claims.size());
  }
  downloader_.record_claim(response);
  if (request.is_bulk()) {
    stripe_parents_ = response.stripe_parents();
    bulk_claim_time_ = start_time;
  }
  proto::TrustUpdate update;
  update.set_store_name(store_name_);
  *update.mutable_trust() = response.trust();
  try_notify(daemon_socket_, kTrustMethod, update.SerializeAsString());

  std::vector<bool> is_usable;
  for (const wire::proto::Host& host : response.hosts()) {
    is_usable.push_back(is_in_site(position_.site, host));
  }
  std::vector<ClaimedPiece> pieces;
  for (const wire::proto::PieceSources& sources : response.sources()) {
    const Bytes& id = claims[pieces.size()].id;
    ClaimedPiece& piece = pieces.emplace_back(ClaimedPiece{
        .id = id,
        .file_name = get_piece_file_name(store_name_, response.trust().repository_id(), id),
        .depth = sources.depth()});
    for (const uint32_t index : sources.host_indexes()) {
      if (index < is_usable.size() && is_usable[index]) {
        piece.sources.push_back(response.hosts(static_cast<int>(index)));
      }
    }
  }
  return pieces;
}

}  // namespace weir::client
