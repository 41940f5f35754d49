#pragma once

#include "server/peer/voter_forwarder.h"

namespace weir::server {

// Lets a voter answer a request to git-upload-pack. Git cannot resume a pack, so if that voter
// fails, the request is repeated on another, and the relay continues where the client is. That
// requires a response which begins with the bytes that the client has; otherwise it throws
// unavailable.
void relay_fetch(VoterForwarder& forwarder, net::Request& request, net::Response& response);

}  // namespace weir::server
