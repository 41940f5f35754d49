// The daemon's part of the transfer between hosts: it serves the pieces that commands have stored.
//
// Commands talk to nodes and to other hosts themselves, so the daemon never sees a user's token. It
// owns the host's TLS key and the directory of pieces, and both end with it. It reads no other
// directory, and a piece is a node's signed response, so it cannot serve local work.

#pragma once

#include "client/daemon/daemon.h"
#include "util/bytes.h"

namespace weir::client {

// A ListenRequest returns a ListenResponse.
inline constexpr std::string_view kListenMethod = "swarm.listen";
// A TrustUpdate lets other hosts read that store for wire::kCredentialLifetime.
inline constexpr std::string_view kTrustMethod = "swarm.trust";
// Ends the serving of a store. The request is its name.
inline constexpr std::string_view kLeaveMethod = "swarm.leave";
// Says that the download of a piece has ended. The request is its file's name.
inline constexpr std::string_view kPieceStoredMethod = "swarm.stored";

std::unique_ptr<DaemonService> create_piece_server(LocalServer& calls);

}  // namespace weir::client
