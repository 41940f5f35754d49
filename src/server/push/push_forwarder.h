#pragma once

#include "net/exchange.h"
#include "server/peer/voter_forwarder.h"

namespace weir::server {

// Streams a receive-pack request to a voter, and the response back. If that voter fails, the
// request is sent to another from a copy on disk, unless the disk was full.
void forward_push(VoterForwarder& forwarder, const PeerClient& peers, const DiskSpace& disk,
                  const Path& spool_directory, net::Request& request, net::Response& response);

}  // namespace weir::server
