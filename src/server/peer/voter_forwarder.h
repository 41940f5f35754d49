#pragma once

#include <mutex>

#include "server/http/router.h"
#include "server/peer/peer_client.h"
#include "server/repository/disk_space.h"

namespace weir::server {

class ReplayableSource;
class RepositoryRegistry;

// The format of a request body that brings new objects.
enum class UploadKind : uint8_t { push, chunks };

struct WritableVoter {
  Peer peer;
  uint64_t last_id = 0;  // State::get_last_id() of a current state. Zero for a guess.
  // For a guess: the header with which the voter refuses a request unless it could be chosen.
  std::optional<net::Headers::Field> condition;
};

// Whether another node has forwarded `request`, which is then not forwarded again.
bool is_forwarded_request(const net::Request& request);

// Starts `response` with the status and the headers of a voter's `input`, and returns its body.
Sink& start_relayed_response(net::ResponseStream& input, net::Response& response);

// Sends writes, and the reads that an edge cannot answer, to a voter that can execute them.
// Thread-safe.
class VoterForwarder {
 public:
  // The arguments must outlive the forwarder.
  VoterForwarder(replication::Replica& replica, PeerClient& peers, const DiskSpace& disk)
      : replica_(replica), peers_(peers), disk_(disk) {}

  // Returns `route` such that its handler runs on a voter with free disk space that is not
  // degraded. Any other node streams the request, with the caller's credentials, to such a voter,
  // and the response back. A request is forwarded at most once and never repeated.
  Route wrap_route(Route route);
  // The same, with `forward` to do the forwarding.
  Route wrap_route(Route route, net::Handler forward);

  // Streams a request that creates no segment to a voter, with or without disk space.
  void forward_to_voter(net::Request& request, net::Response& response);

  // Streams `request` with `body`, and the response back.
  void forward_body(bool needs_disk_space, const net::Request& request, Source& body,
                    net::Response& response);

  // Returns another voter that has just shown a quorum. One that cannot load the repository of
  // `request` is the last choice. Throws unavailable.
  WritableVoter choose_voter(const net::Request& request, bool needs_disk_space = true);
  // Returns the voter that choose_voter() would ask first, without asking it. Returns nullopt if it
  // is slow or suspected, or if it may not know the condition.
  std::optional<WritableVoter> guess_voter(const net::Request& request);
  // Makes choose_voter() ask `voter` last, until another has refused. A voter can have a quorum and
  // disk space, and yet be unable to load a repository.
  void record_refusal(const Peer& voter);
  // Whether `voter` confirms no quorum now, and another voter does.
  bool is_isolated(const Peer& voter);

  // Sends `request` to `voter`, with `body` as its body and with `added_headers`. The response may
  // have any status. The call is cancelled if it stalls and `is_still_needed` returns false.
  std::unique_ptr<net::ResponseStream> send(const Peer& voter, const net::Request& request,
                                            Source& body, net::Headers added_headers,
                                            const PeerTimeouts& timeouts,
                                            std::function<bool()> is_still_needed);

  // If this node is in a site, `listener` gets the body of each upload that a voter has accepted.
  // Call it before the first request.
  using UploadListener = std::function<void(replication::RepositoryId, UploadKind, File body)>;
  void set_upload_listener(UploadListener listener) { upload_listener_ = std::move(listener); }
  void report_upload(const net::Request& request, UploadKind kind, ReplayableSource& body);

  // Adds the peer route through which other nodes ask whether this one can take a write.
  void register_routes(Router& router, RepositoryRegistry& repositories);

 private:
  // In the order in which they are asked.
  std::vector<Peer> list_voters();
  std::optional<replication::RepositoryId> find_repository_id(const net::Request& request) const;
  // Throws a refusal if `request` has the header of guess_voter(), and this voter is no good
  // choice.
  void check_guess(const net::Request& request) const;
  bool keeps_uploads() const { return upload_listener_ && peers_.has_site(); }
  void forward_request(bool needs_disk_space, net::Request& request, net::Response& response);

  replication::Replica& replica_;
  PeerClient& peers_;
  const DiskSpace& disk_;
  UploadListener upload_listener_;
  RepositoryRegistry* repositories_ = nullptr;  // Set by register_routes().
  std::mutex mutex_;                            // Guards `refusing_voter_name_`.
  std::string refusing_voter_name_;
};

}  // namespace weir::server
