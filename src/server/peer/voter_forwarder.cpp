#include "server/peer/voter_forwarder.h"

#include <set>

#include "server/peer/node_history.h"
#include "server/peer/replayable_source.h"
#include "server/repository/registry.h"
#include "util/text.h"
#include "wire/large_files.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kWritablePath = "/peer/v1/writable";
constexpr std::string_view kForwardedHeader = "Weir-Forwarded-By";
constexpr Milliseconds kBarrierTimeout = 1500ms;
// A forwarded request may be queued, or may run a garbage collection, with no byte in between.
constexpr PeerTimeouts kForwardTimeouts{.silent = 10s, .busy = 1h};
constexpr PeerTimeouts kProbeTimeouts{.silent = 2s, .busy = 4s};
constexpr size_t kRelayBufferBytes = 64 * kKibibyte;

constexpr std::array kRequestHeaders = {"Authorization", "Content-Type", "Accept", "Git-Protocol",
                                        "Sec-Fetch-Site"};
constexpr std::string_view kAnyDiskParameter = "any_disk";
constexpr std::string_view kRepositoryIdHeader = "Weir-Repository-Id";
constexpr std::string_view kCannotLoadHeader = "Weir-Cannot-Load";
// Its value is the repository's id.
constexpr std::string_view kIfWritableHeader = "Weir-If-Writable";
constexpr replication::FormatLevel kIfWritableFormatLevel = 6;
constexpr std::array kResponseHeaders = {"Weir-Error", "Retry-After", "WWW-Authenticate",
                                         "Cache-Control"};

void copy_headers(std::span<const char* const> names, const net::Headers& source,
                  net::Headers& destination) {
  for (const char* name : names) {
    if (const auto value = source.find(name)) {
      destination.set(name, *value);
    }
  }
}

// Flushes after each read, so that keepalives reach the client.
void relay_response(net::ResponseStream& input, net::Response& response) {
  Sink& output = start_relayed_response(input, response);
  Bytes buffer(kRelayBufferBytes, '\0');
  while (const size_t length = input.read(buffer)) {
    output.write(ByteView(buffer).substr(0, length));
    output.flush();
  }
}

bool can_load_repository(RepositoryRegistry& repositories, replication::RepositoryId id) {
  try {
    return !repositories.get_known_repository(id)->has_catalog_failure();
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::not_found;
  }
}

}  // namespace

bool is_forwarded_request(const net::Request& request) {
  return request.headers.find(kForwardedHeader).has_value();
}

Sink& start_relayed_response(net::ResponseStream& input, net::Response& response) {
  response.status = input.get_status();
  copy_headers(kResponseHeaders, input.get_headers(), response.headers);
  return response.start_stream(
      input.get_headers().find("Content-Type").value_or(net::kBinaryContentType));
}

Route VoterForwarder::wrap_route(Route route) {
  return wrap_route(std::move(route), std::bind_front(&VoterForwarder::forward_request, this,
                                                      /*needs_disk_space=*/true));
}

Route VoterForwarder::wrap_route(Route route, net::Handler forward) {
  // Otherwise an edge's dispatcher would forward it first, to a voter that may have no space.
  route.placement = Placement::any_node;
  route.handler = [this, handler = std::move(route.handler), forward = std::move(forward)](
                      net::Request& request, net::Response& response) {
    const bool is_forwarded = is_forwarded_request(request);
    const auto is_healthy = [&] {
      return disk_.has_free_space() && !replica_.is_voter_degraded(peers_.get_self().name);
    };
    if (!peers_.is_edge() && (is_forwarded || is_healthy() || peers_.list_voters().empty())) {
      check_guess(request);
      handler(request, response);
    } else if (is_forwarded) {
      throw Error(ErrorCode::unavailable, "edge {} received a request that was already forwarded",
                  peers_.get_self().name);
    } else {
      forward(request, response);
    }
  };
  return route;
}

void VoterForwarder::register_routes(Router& router, RepositoryRegistry& repositories) {
  repositories_ = &repositories;
  const auto check_writable = [this, &repositories](net::Request& request,
                                                    net::Response& response) {
    if (!request.parameters.contains(kAnyDiskParameter)) {
      disk_.check_free_space();
    }
    const uint64_t last_id = replica_.read_current_state(kBarrierTimeout)->get_last_id();
    replica_.check_write_quorum(kBarrierTimeout);
    if (const auto id = parse_unsigned(request.headers.find(kRepositoryIdHeader).value_or(""));
        id && !can_load_repository(repositories, *id)) {
      response.headers.set(kCannotLoadHeader, "1");
    }
    response.send(net::kBinaryContentType, replication::serialize(last_id));
  };
  router.add_route({"GET", std::string(kWritablePath), Access::peer, check_writable});
}

std::vector<Peer> VoterForwarder::list_voters() {
  std::vector<Peer> voters = peers_.list_voters(compute_checksum(peers_.get_self().name));
  const std::scoped_lock lock(mutex_);
  // It still precedes the voters that are slow or suspected.
  const auto end = std::ranges::find_if(voters, [&](const Peer& voter) {
    return peers_.is_slow(voter) || peers_.is_suspected(voter);
  });
  std::stable_partition(voters.begin(), end,
                        [&](const Peer& voter) { return voter.name != refusing_voter_name_; });
  return voters;
}

std::optional<replication::RepositoryId> VoterForwarder::find_repository_id(
    const net::Request& request) const {
  const auto name = request.parameters.find("repository");
  const auto repository = name == request.parameters.end()
                              ? std::nullopt
                              : find_repository(*replica_.get_state(), name->second);
  return repository ? std::optional(repository->id) : std::nullopt;
}

std::optional<WritableVoter> VoterForwarder::guess_voter(const net::Request& request) {
  const std::vector<Peer> voters = list_voters();
  const auto repository_id = find_repository_id(request);
  if (!repository_id || voters.empty() || peers_.is_slow(voters.front()) ||
      peers_.is_suspected(voters.front()) || !replica_.has_format_level(kIfWritableFormatLevel)) {
    return std::nullopt;
  }
  return WritableVoter{
      .peer = voters.front(),
      .condition = net::Headers::Field(kIfWritableHeader, std::to_string(*repository_id))};
}

void VoterForwarder::check_guess(const net::Request& request) const {
  const auto id = parse_unsigned(request.headers.find(kIfWritableHeader).value_or(""));
  if (id && (!disk_.has_free_space() || !replica_.has_probed_quorum() ||
             !can_load_repository(*repositories_, *id))) {
    throw Error(ErrorCode::conflict, "voter {} lacks disk space, a quorum or the repository",
                peers_.get_self().name);
  }
}

WritableVoter VoterForwarder::choose_voter(const net::Request& request, bool needs_disk_space) {
  const std::string target = needs_disk_space
                                 ? std::string(kWritablePath)
                                 : fmt::format("{}?{}", kWritablePath, kAnyDiskParameter);
  const auto repository_id = find_repository_id(request);
  std::optional<WritableVoter> chosen_voter;
  std::set<std::string> skipped_names;
  const auto ask_voter = [&](const Peer& voter, const PeerTimeouts& timeouts) {
    net::ClientRequest probe = peers_.make_request(voter, "GET", target, timeouts);
    require_history(*replica_.get_state(), probe.headers);
    if (repository_id) {
      probe.headers.set(kRepositoryIdHeader, std::to_string(*repository_id));
    }
    const net::ClientResponse answer = peers_.send(voter, probe);
    chosen_voter = {voter, replication::deserialize<uint64_t>(answer.body)};
    // It is accepted in a second round, when no other voter has answered.
    if (answer.headers.find(kCannotLoadHeader) && skipped_names.insert(voter.name).second) {
      throw Error(ErrorCode::not_found, "it cannot load the repository");
    }
  };
  try {
    peers_.try_peers(list_voters(), needs_disk_space ? "a quorum and disk space" : "a quorum",
                     ask_voter);
  } catch (const Error&) {
    // Many requests, such as an unlock or the deletion of the repository, read no object.
    if (!chosen_voter) {
      throw;
    }
  }
  return chosen_voter.value();
}

bool VoterForwarder::is_isolated(const Peer& voter) {
  const auto has_quorum = [&](const Peer& peer) {
    try {
      const std::string target = fmt::format("{}?{}", kWritablePath, kAnyDiskParameter);
      peers_.send(peer, peers_.make_request(peer, "GET", target, kProbeTimeouts));
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  return !has_quorum(voter) && std::ranges::any_of(peers_.list_voters(), [&](const Peer& peer) {
    return peer.name != voter.name && has_quorum(peer);
  });
}

void VoterForwarder::record_refusal(const Peer& voter) {
  const std::scoped_lock lock(mutex_);
  refusing_voter_name_ = voter.name;
}

std::unique_ptr<net::ResponseStream> VoterForwarder::send(const Peer& voter,
                                                          const net::Request& request, Source& body,
                                                          net::Headers added_headers,
                                                          const PeerTimeouts& timeouts,
                                                          std::function<bool()> is_still_needed) {
  net::ClientRequest forwarded =
      peers_.make_request(voter, request.method, request.target, timeouts);
  forwarded.is_server_alive = [is_still_needed = std::move(is_still_needed),
                               is_alive = std::move(forwarded.is_server_alive)] {
    return is_still_needed() && is_alive();
  };
  forwarded.headers = std::move(added_headers);
  copy_headers(kRequestHeaders, request.headers, forwarded.headers);
  forwarded.headers.set(kForwardedHeader, peers_.get_self().name);
  require_history(*replica_.get_state(), forwarded.headers);
  if (request.method != "GET") {
    forwarded.body_source = &body;
    forwarded.is_idempotent = false;
  }
  forwarded.is_error_status_accepted = true;
  return peers_.open(voter, forwarded);
}

void VoterForwarder::forward_to_voter(net::Request& request, net::Response& response) {
  if (is_forwarded_request(request)) {
    throw Error(ErrorCode::unavailable, "edge {} received a request that was already forwarded",
                peers_.get_self().name);
  }
  forward_request(/*needs_disk_space=*/false, request, response);
}

// A disconnect of the client is passed on to the voter, so that it grants no lock to a client that
// has gone.
void VoterForwarder::forward_body(bool needs_disk_space, const net::Request& request, Source& body,
                                  net::Response& response) {
  const Peer voter = choose_voter(request, needs_disk_space).peer;
  response.check_client_connected();
  net::Headers headers;
  if (const auto value = request.headers.find(wire::kRepeatedHeader)) {
    headers.set(wire::kRepeatedHeader, *value);
  }
  relay_response(*send(voter, request, body, std::move(headers), kForwardTimeouts,
                       [&] { return response.is_client_connected(); }),
                 response);
}

void VoterForwarder::forward_request(bool needs_disk_space, net::Request& request,
                                     net::Response& response) {
  if (!request.path.ends_with(wire::kUploadChunksEndpoint) || !keeps_uploads()) {
    forward_body(needs_disk_space, request, request.body, response);
    return;
  }
  ReplayableSource upload(request.body, replica_.get_options().data_directory, disk_);
  forward_body(needs_disk_space, request, upload, response);
  if (response.status / 100 == 2) {
    report_upload(request, UploadKind::chunks, upload);
  }
}

void VoterForwarder::report_upload(const net::Request& request, UploadKind kind,
                                   ReplayableSource& body) {
  const auto repository_id = find_repository_id(request);
  if (std::optional<File> copy = body.take_copy(); copy && repository_id && keeps_uploads()) {
    upload_listener_(*repository_id, kind, std::move(*copy));
  }
}

}  // namespace weir::server
