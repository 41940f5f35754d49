#include "server/peer/peer_client.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/sites/node_sites.h"
#include "util/outage.h"
#include "util/retry.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr Milliseconds kBusyPeriod = 5s;
constexpr Milliseconds kProbeInterval = 500ms;
constexpr Milliseconds kProbeTimeout = 1s;
constexpr Milliseconds kProbeRetryInterval = 100ms;
// The timeouts double with each round: the first finds a peer that answers promptly, and later ones
// tolerate overloaded peers and links.
constexpr PeerTimeouts kFirstTimeouts{.silent = 500ms, .busy = 4s};
constexpr int kMaxTimeoutFactor = 8;
// Rounds go on for at least this long, and until one has used the longest timeouts.
constexpr Milliseconds kRetryPeriod = 5s;
// On a saturated link, a probe's handshake takes several slow round trips, and a fill waits behind
// the others. A request that is repeated there only adds to the load.
constexpr PeerTimeouts kMinCrossSiteTimeouts{.silent = 2s, .busy = 30s};
constexpr Milliseconds kCrossSiteLivenessCheckInterval = 750ms;

uint64_t get_rank(const Peer& peer, uint64_t affinity) {
  return wire::compute_affinity_score(peer.url, affinity);
}

// A peer's failing disk is, for this node, only a reason to try another peer.
[[noreturn]] void throw_peer_error(const Error& error) {
  if (is_outage(error)) {
    throw error;
  }
  const bool is_disk_failure = error.get_code() == ErrorCode::io_failure;
  throw Error(is_disk_failure ? ErrorCode::unavailable : error.get_code(), "{}", error.what());
}

}  // namespace

PeerClient::PeerClient(replication::Replica& replica, const NodeSites& sites,
                       const AdmissionController& admission)
    : replica_(replica),
      sites_(sites),
      admission_(admission),
      http_({.tls = replica.get_options().tls}),
      probe_task_("peer probe", kProbeInterval, [this](const auto&) { probe_suspected_peers(); }) {}

bool PeerClient::is_remote() const {
  return sites_.get_map()->is_remote();
}

bool PeerClient::has_site() const {
  return sites_.get_map()->get_own_site().has_value();
}

bool PeerClient::has_offline_reads() const {
  const auto sites = sites_.get_map();
  const std::optional<proto::Site>& site = sites->get_own_site();
  return site && site->offline_read_ms() > 0;
}

std::vector<Peer> PeerClient::list_voters(uint64_t affinity) const {
  std::vector<Peer> voters = replica_.get_membership().list_voters();
  std::erase_if(voters, [&](const Peer& voter) { return voter.name == get_self().name; });
  std::ranges::sort(voters, std::greater(),
                    [&](const Peer& peer) { return get_rank(peer, affinity); });
  const auto sites = sites_.get_map();
  std::ranges::stable_partition(voters,
                                [&](const Peer& peer) { return sites->is_in_own_site(peer); });
  std::ranges::stable_partition(voters, [&](const Peer& peer) { return !is_slow(peer); });
  std::ranges::stable_partition(voters, [&](const Peer& peer) { return !is_suspected(peer); });
  return voters;
}

std::vector<Peer> PeerClient::list_site_edges() const {
  std::vector<Peer> edges = replica_.get_membership().members;
  const auto sites = sites_.get_map();
  std::erase_if(edges, [&](const Peer& peer) {
    return peer.role != replication::Role::edge || peer.name == get_self().name ||
           !sites->is_in_own_site(peer) || is_suspected(peer);
  });
  return edges;
}

std::vector<Peer> PeerClient::list_sources(uint64_t affinity) const {
  std::vector<Peer> sources = list_voters(affinity);
  if (!is_edge()) {
    return sources;
  }
  const std::vector<Peer> edges = list_site_edges();
  const bool skips_busy_edges = passes_busy_edges();
  const Peer* owner = &get_self();
  for (const Peer& peer : edges) {
    if (get_rank(peer, affinity) > get_rank(*owner, affinity) &&
        !(skips_busy_edges && is_busy(peer))) {
      owner = &peer;
    }
  }
  if (owner != &get_self()) {
    sources.insert(sources.begin(), *owner);
  }
  return sources;
}

net::ClientRequest PeerClient::make_request(const Peer& peer, std::string method,
                                            std::string_view target) const {
  return {.method = std::move(method),
          .url = peer.url + std::string(target),
          .stop_token = stop_source_.get_token()};
}

net::ClientRequest PeerClient::make_request(const Peer& peer, std::string method,
                                            std::string_view target, const PeerTimeouts& timeouts) {
  net::ClientRequest request = make_request(peer, std::move(method), target);
  if (peer.role == replication::Role::edge && passes_busy_edges()) {
    request.headers.set(wire::kIfIdleHeader, "1");
  }
  const auto sites = sites_.get_map();
  // An edge of a remote site answers after its own fill across the link.
  const bool crosses_link = !sites->is_in_own_site(peer) || sites->is_remote();
  request.stall_timeout =
      crosses_link ? std::max(timeouts.busy, kMinCrossSiteTimeouts.busy) : timeouts.busy;
  if (!sites->is_in_own_site(peer)) {
    request.liveness_check_interval = kCrossSiteLivenessCheckInterval;
  }
  request.is_server_alive = [this, peer, timeouts] { return probe_peer(peer, timeouts.silent); };
  return request;
}

net::ClientResponse PeerClient::send(const Peer& peer, const net::ClientRequest& request) {
  try {
    return http_.send(request);
  } catch (const Error& error) {
    record_failure(peer, error);
    throw_peer_error(error);
  }
}

std::unique_ptr<net::ResponseStream> PeerClient::open(const Peer& peer,
                                                      const net::ClientRequest& request) {
  try {
    return http_.open(request);
  } catch (const Error& error) {
    record_failure(peer, error);
    throw_peer_error(error);
  }
}

void PeerClient::try_peers(const std::vector<Peer>& peers, std::string_view subject,
                           Attempt attempt) {
  const Deadline deadline = get_deadline_after(kRetryPeriod);
  RetrySchedule schedule(
      {.first_delay = 50ms, .max_delay = 1s, .stop_token = stop_source_.get_token()});
  for (int factor = 1;; factor = std::min(2 * factor, kMaxTimeoutFactor)) {
    if (const std::optional<Error> offline_error = replica_.find_offline_error()) {
      try_peers_offline(peers, subject, attempt, *offline_error);
      return;
    }
    std::vector<std::string> failures;
    bool is_transient = false;
    std::chrono::seconds outage_hint{0};
    for (const Peer& peer : peers) {
      const Deadline slow_peer_time = get_deadline_after(kMaxTimeoutFactor * kFirstTimeouts.busy);
      try {
        attempt(peer, {factor * kFirstTimeouts.silent, factor * kFirstTimeouts.busy});
        return;
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::io_failure) {
          throw;
        }
        record_failure(peer, error);
        is_transient = is_transient || error.get_code() == ErrorCode::unavailable ||
                       error.get_code() == ErrorCode::overloaded;
        if (is_outage(error) || Clock::now() >= slow_peer_time) {
          outage_hint = std::max({outage_hint, error.get_retry_after(), 1s});
        }
        failures.push_back(fmt::format("{}: {}", peer.name, error.what()));
      }
    }
    if (!is_transient || outage_hint > 0s ||
        (factor == kMaxTimeoutFactor && Clock::now() > deadline) ||
        !schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::unavailable, "none of {} peers supplied {} [{}]", peers.size(),
                  subject, fmt::join(failures, "; "))
          .with_retry_after(outage_hint);
    }
  }
}

void PeerClient::try_peers_offline(const std::vector<Peer>& peers, std::string_view subject,
                                   Attempt attempt, const Error& offline_error) {
  for (const Peer& peer : peers) {
    if (peer.role == replication::Role::voter && is_suspected(peer)) {
      continue;
    }
    try {
      attempt(peer, kFirstTimeouts);
      return;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::io_failure) {
        throw;
      }
    }
  }
  throw Error(ErrorCode::unavailable, "no reachable peer supplied {}; {}", subject,
              offline_error.what());
}

bool PeerClient::is_suspected(const Peer& peer) const {
  const std::scoped_lock lock(mutex_);
  return suspected_names_.contains(peer.name);
}

bool PeerClient::is_busy(const Peer& peer) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = busy_until_by_name_.find(peer.name);
  return entry != busy_until_by_name_.end() && entry->second > Clock::now();
}

void PeerClient::record_failure(const Peer& peer, const Error& error) {
  if (error.get_code() == ErrorCode::overloaded) {
    const std::scoped_lock lock(mutex_);
    busy_until_by_name_[peer.name] = get_deadline_after(kBusyPeriod);
  }
  if (error.get_code() != ErrorCode::unavailable || is_outage(error) ||
      stop_source_.stop_requested()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (suspected_names_.insert(peer.name).second) {
    spdlog::info("peer {} is suspected: {}", peer.name, error.what());
  }
}

bool PeerClient::probe_peer(const Peer& peer, Milliseconds timeout) {
  if (!sites_.get_map()->is_in_own_site(peer)) {
    timeout = std::max(timeout, kMinCrossSiteTimeouts.silent);
  }
  return probes_.run({peer.name, timeout.count()}, [&] {
    net::ClientRequest request = make_request(peer, "GET", "/healthz");
    request.deadline = get_deadline_after(timeout);
    // A refused connection does not prove failure: a draining peer still finishes its requests.
    const auto is_answering = [&] {
      try {
        http_.send(request);
        return true;
      } catch (const Error&) {
        return false;
      }
    };
    return poll_until(is_answering, {.timeout = timeout,
                                     .first_delay = kProbeRetryInterval,
                                     .stop_token = stop_source_.get_token()});
  });
}

void PeerClient::probe_suspected_peers() {
  std::vector<Peer> peers = replica_.get_membership().members;
  // An offline node finds the unreachable voters before a request has to.
  const bool is_offline = replica_.find_offline_error().has_value();
  std::erase_if(peers, [&](const Peer& peer) {
    return !is_suspected(peer) && !(is_offline && peer.role == replication::Role::voter);
  });
  if (peers.empty()) {
    return;
  }
  run_on_threads(peers.size(), peers.size(), [&](size_t index) {
    const bool is_alive = probe_peer(peers[index], kProbeTimeout);
    const std::scoped_lock lock(mutex_);
    if (is_alive) {
      suspected_names_.erase(peers[index].name);
    } else {
      suspected_names_.insert(peers[index].name);
    }
  });
}

}  // namespace weir::server
