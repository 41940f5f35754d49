// One request of Git's push protocol.

#pragma once

#include <span>

#include "client/push/ref_push.h"
#include "client/transport/remote.h"

namespace weir::client {

// The part of the request that precedes its pack. `updates` is not empty.
Bytes encode_push_commands(std::span<RefPush* const> updates, const PushOptions& options);

// Sends the body of `request`, which begins with the commands for `updates`, and sets the status of
// each update. A request that is cut is repeated on another node; the cluster gives all copies with
// one `nonce` one outcome. Returns the cause if the server has refused the whole push.
std::optional<std::string> send_push_request(Remote& remote, RemoteRequest request, uint64_t nonce,
                                             std::span<RefPush* const> updates,
                                             const PushOptions& options);

}  // namespace weir::client
