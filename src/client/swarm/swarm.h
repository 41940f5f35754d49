#pragma once

#include "client/sources/piece_source.h"
#include "client/swarm/settings.h"

namespace weir::client {

// Returns the source through which the fetches from `remote` share pieces with other hosts. If the
// daemon cannot listen, `warn` is told and nodes are used. The source updates `site_file` when it
// is destroyed, unless that is empty.
std::shared_ptr<PieceSource> create_swarm(SwarmSettings settings, Remote remote, Path site_file,
                                          std::function<void(std::string_view)> warn);

}  // namespace weir::client
