#include "client/swarm/membership.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/daemon/daemon_client.h"
#include "client/swarm/piece_directory.h"
#include "client/swarm/piece_server.h"
#include "net/address.h"
#include "platform/machine_load.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kDaemonTimeout{5};
constexpr Milliseconds kClaimStallTimeout = std::chrono::seconds(2);
// Beyond the time for which a host is asked to wait.
constexpr Milliseconds kHostStallTimeout = std::chrono::seconds(1);
constexpr Milliseconds kHostTransferTimeout = std::chrono::seconds(3);
// Bounds the rate of requests to a host that does not wait when it is asked to.
constexpr Milliseconds kMinRoundDuration{100};
// The longest that a report of traffic delays the end of a command.
constexpr Milliseconds kMaxReportWait{200};
constexpr size_t kMaxIdleConnectionCount = 64;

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
                                 Remote remote, SourcePolicy& policy, SwarmTraffic& traffic)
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
      policy_(policy),
      traffic_(traffic),
      remote_(std::move(remote)),
      http_({.tls = {listener_.certificate_file(), listener_.key_file()},
             .max_idle_connection_count = kMaxIdleConnectionCount}) {}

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

File SwarmMembership::open_download_marker() const {
  return PieceDirectory::open_download_marker(listener_.piece_directory());
}

wire::proto::ClaimRequest SwarmMembership::make_claim_request() {
  wire::proto::ClaimRequest request;
  wire::proto::Host& host = *request.mutable_host();
  host.set_address(
      net::Address{position_.address, static_cast<uint16_t>(listener_.port())}.to_string());
  host.set_key_digest(listener_.key_digest());
  host.set_store_name(store_name_);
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
                                                        const std::vector<Bytes>& ids,
                                                        bool is_bulk) {
  wire::proto::ClaimRequest request = make_claim_request();
  request.mutable_piece_ids()->Add(ids.begin(), ids.end());
  request.set_is_bulk(is_bulk);
  if (const std::scoped_lock lock(mutex_); !is_bulk) {
    request.mutable_connected_hosts()->Add(connected_hosts_.begin(), connected_hosts_.end());
  }

  const Clock::time_point start_time = Clock::now();
  const auto claim =
      std::make_shared<const wire::proto::ClaimResponse>(parse_message<wire::proto::ClaimResponse>(
          remote.call_owner(wire::kClaimEndpoint, request.SerializeAsString(),
                            get_tracker_affinity(position_.site), kClaimStallTimeout),
          ErrorCode::corruption));
  policy_.record_claim(Clock::now() - start_time);
  if (std::cmp_not_equal(claim->sources_size(), ids.size())) {
    throw Error(ErrorCode::corruption, "the tracker has answered for {} of {} pieces",
                claim->sources_size(), ids.size());
  }
  proto::TrustUpdate update;
  update.set_store_name(store_name_);
  *update.mutable_trust() = claim->trust();
  try_notify(daemon_socket_, kTrustMethod, update.SerializeAsString());

  std::vector<ClaimedPiece> pieces;
  pieces.reserve(ids.size());
  for (const Bytes& id : ids) {
    pieces.push_back(
        {.id = id, .claim = claim, .index = static_cast<int>(pieces.size()), .is_bulk = is_bulk});
  }
  return pieces;
}

Path SwarmMembership::get_piece_path(const ClaimedPiece& piece) const {
  return Path(listener_.piece_directory()) /
         get_piece_file_name(store_name_, piece.claim->trust().repository_id(), piece.id);
}

void SwarmMembership::download_piece(Remote& remote, const RemoteRequest& request,
                                     const ClaimedPiece& piece) {
  const Path path = get_piece_path(piece);
  // If an earlier command has stored it, this keeps it for as long as the new claim needs.
  if (::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0) {
    return;
  }
  std::optional<Bytes> bytes = download_from_hosts(piece, remote.get_stop_token());
  if (!bytes) {
    RemoteRequest piece_request = request;
    piece_request.endpoint.insert(0, wire::kPiecePrefix);
    remote.download(piece_request, bytes.emplace(), wire::get_piece_content);
    traffic_.node_bytes += bytes->size();
  }
  store_piece(path, *bytes);
}

std::optional<Bytes> SwarmMembership::download_from_hosts(const ClaimedPiece& piece,
                                                          const std::stop_token& stop_token) {
  const wire::proto::PieceSources& sources = piece.claim->sources(piece.index);
  std::vector<const wire::proto::Host*> hosts;
  SourcePolicy::Download download{
      .depth = sources.depth(), .is_bulk = piece.is_bulk, .start_time = Clock::now()};
  for (const uint32_t index : sources.host_indexes()) {
    if (std::cmp_less(index, piece.claim->hosts_size()) &&
        is_in_site(position_.site, piece.claim->hosts(static_cast<int>(index)))) {
      hosts.push_back(&piece.claim->hosts(static_cast<int>(index)));
      download.sources.push_back(hosts.back()->key_digest());
    }
  }
  while (!stop_token.stop_requested()) {
    const Clock::time_point round_time = Clock::now();
    const SourcePolicy::Round round = policy_.plan_round(
        download, count_runnable_threads() / get_machine_core_count(), round_time);
    Outcome first_outcome = Outcome::failed;
    for (const size_t index : round.source_indexes) {
      const size_t first_index = round.source_indexes.front();
      const Milliseconds wait =
          round.waits && index == first_index ? wire::kMaxHostWait : Milliseconds(0);
      Bytes bytes;
      const Outcome outcome = ask_host(*hosts[index], piece, wait, round.scale, stop_token, bytes);
      if (outcome == Outcome::delivered) {
        update_connected_hosts(*hosts[index], /*is_connected=*/true);
        if (first_outcome == Outcome::pending) {
          policy_.record_lag(download.sources[first_index], Clock::now());
        }
        return bytes;
      }
      if (outcome == Outcome::failed) {
        update_connected_hosts(*hosts[index], /*is_connected=*/false);
      }
      first_outcome = index == first_index ? outcome : first_outcome;
    }
    if (!round.waits) {
      break;
    }
    if (first_outcome == Outcome::pending) {
      sleep_unless_stopped(stop_token, round_time + kMinRoundDuration - Clock::now());
    } else {
      const auto offset = static_cast<ptrdiff_t>(round.source_indexes.front());
      hosts.erase(hosts.begin() + offset);
      download.sources.erase(download.sources.begin() + offset);
    }
  }
  return std::nullopt;
}

SwarmMembership::Outcome SwarmMembership::ask_host(const wire::proto::Host& host,
                                                   const ClaimedPiece& piece, Milliseconds wait,
                                                   int scale, const std::stop_token& stop_token,
                                                   Bytes& bytes) {
  const Clock::time_point request_time = Clock::now();
  try {
    net::ClientResponse response = http_.send(
        {.url = fmt::format("https://{}{}/{}/{}?wait_ms={}", host.address(), wire::kHostPiecePath,
                            encode_hex(host.store_name()), encode_hex(piece.id), wait.count()),
         .headers = {{wire::kHostCredentialHeader, encode_base64(piece.claim->credential())}},
         .connect_timeout = wait + scale * kHostStallTimeout,
         .stall_timeout = wait + scale * kHostStallTimeout,
         .deadline = request_time + wait + scale * kHostTransferTimeout,
         .stop_token = stop_token,
         .max_response_bytes = wire::kMaxPieceBytes + kKibibyte,
         .server_key_digest = host.key_digest()});
    if (response.status == wire::kPiecePendingStatus) {
      policy_.record_pending(host.key_digest(), request_time);
      return Outcome::pending;
    }
    bytes = std::move(response.body);
    traffic_.host_bytes += bytes.size();
    traffic_.unreported_host_bytes += bytes.size();
    if (wire::is_piece_valid(piece.claim->trust(), piece.id, bytes)) {
      policy_.record_delivery(host.key_digest());
      return Outcome::delivered;
    }
  } catch (const Error& error) {
    // After the loss of a tracker, a host may not know the node that signed the credential.
    if (error.get_code() == ErrorCode::not_found ||
        error.get_code() == ErrorCode::permission_denied) {
      return Outcome::absent;
    }
  }
  if (!stop_token.stop_requested()) {
    policy_.record_failure(host.key_digest(), Clock::now());
  }
  return Outcome::failed;
}

void SwarmMembership::update_connected_hosts(const wire::proto::Host& host, bool is_connected) {
  const std::scoped_lock lock(mutex_);
  connected_hosts_.remove_if(
      [&](const wire::proto::Host& other) { return other.key_digest() == host.key_digest(); });
  if (is_connected) {
    connected_hosts_.push_front(host);
    connected_hosts_.resize(std::min(connected_hosts_.size(), wire::kMaxConnectedHostCount));
  }
}

void SwarmMembership::store_piece(const Path& path, ByteView bytes) {
  if (!pieces_.add_file(path.filename(), bytes)) {
    throw Error(ErrorCode::io_failure, "cannot write the piece {}", quote_text(path.string()));
  }
  try_notify(daemon_socket_, kPieceStoredMethod, path.filename().string());
}

}  // namespace weir::client
