#pragma once

#include "server/http/router.h"
#include "server/peer/peer_client.h"
#include "server/repository/disk_space.h"

namespace weir::server {

struct WritableVoter {
  Peer peer;
  uint64_t last_id = 0;  // State::get_last_id() of a current state.
};

// Sends the requests that create segments to a node that can store them. Thread-safe.
class WriteForwarder {
 public:
  // The arguments must outlive the forwarder.
  WriteForwarder(replication::Replica& replica, PeerClient& peers, const DiskSpace& disk)
      : replica_(replica), peers_(peers), disk_(disk) {}

  // Returns a handler that runs `handler` on a voter with free disk space. On any other node it
  // streams the request, with the caller's credentials, to such a voter, and the response back.
  // A request is forwarded at most once and never repeated.
  net::Handler wrap_handler(net::Handler handler);
  // The same, with `forward` to do the forwarding.
  net::Handler wrap_handler(net::Handler handler, net::Handler forward);

  // Returns another voter that has just shown a quorum and disk space. Throws unavailable.
  WritableVoter choose_voter();

  // Sends `request` to `voter`, with `body` as its body and with `added_headers`. The response may
  // have any status.
  std::unique_ptr<net::ResponseStream> send(const Peer& voter, const net::Request& request,
                                            Source& body, net::Headers added_headers,
                                            const PeerTimeouts& timeouts);

  // Adds the peer route through which other nodes ask whether this one can take a write.
  void register_routes(Router& router);

 private:
  void forward_request(net::Request& request, net::Response& response);

  replication::Replica& replica_;
  PeerClient& peers_;
  const DiskSpace& disk_;
};

}  // namespace weir::server
