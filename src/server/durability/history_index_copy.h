// Copies the files of the history index and the path index from a voter, which takes a fraction of
// the time of building them (docs/internals/history-index.md).

#pragma once

#include "server/http/router.h"
#include "server/peer/peer_client.h"
#include "server/repository/registry.h"

namespace weir::server {

void register_history_index_routes(Router& router, RepositoryRegistry& repositories);

// Asks each unsuspected voter once, and stores the first history index at `path`, and the first
// path index beside it. Their blocks are checked when they are loaded. A failure is only logged,
// since the node can build the index.
void download_history_index(PeerClient& peers, replication::RepositoryId repository_id,
                            const Path& path);

}  // namespace weir::server
