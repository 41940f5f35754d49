#pragma once

#include "server/peer/voter_forwarder.h"

namespace weir::server {

// A read of refs waits until this voter has applied the latest entries, and so for its syncs. While
// its disk is degraded, this makes `routes` forward those of stock Git, which knows no other node.
// The references must outlive the routes.
void forward_reads_while_degraded(std::span<Route> routes, const replication::Replica& replica,
                                  VoterForwarder& forwarder);

}  // namespace weir::server
