#pragma once

#include "client/sources/piece_source.h"
#include "client/swarm/settings.h"

namespace weir::client {

// Returns the source through which a fetch from `repository_url` shares pieces with other hosts, or
// null if `settings` name no network. If the daemon cannot listen, `warn` is told and nodes are
// used.
std::shared_ptr<PieceSource> create_swarm(SwarmSettings settings, std::string repository_url,
                                          std::function<void(std::string_view)> warn);

}  // namespace weir::client
