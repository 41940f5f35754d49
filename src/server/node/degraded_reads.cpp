#include "server/node/degraded_reads.h"

#include "server/edge/fetch_relay.h"

namespace weir::server {
namespace {

// Returns an empty handler for a route that is no read of stock Git.
net::Handler make_forwarding_handler(const Route& route, VoterForwarder& forwarder) {
  if (route.pattern.ends_with("/info/refs")) {
    return std::bind_front(&VoterForwarder::forward_to_voter, &forwarder);
  }
  if (route.pattern.ends_with("/git-upload-pack")) {
    return std::bind_front(relay_fetch, std::ref(forwarder));
  }
  return {};
}

}  // namespace

void forward_reads_while_degraded(std::span<Route> routes, const replication::Replica& replica,
                                  VoterForwarder& forwarder) {
  for (Route& route : routes) {
    if (net::Handler forward = make_forwarding_handler(route, forwarder)) {
      route.handler = [&replica, forward = std::move(forward), local = std::move(route.handler)](
                          net::Request& request, net::Response& response) {
        const bool should_forward = !is_forwarded_request(request) && replica.has_degraded_disk();
        (should_forward ? forward : local)(request, response);
      };
    }
  }
}

}  // namespace weir::server
