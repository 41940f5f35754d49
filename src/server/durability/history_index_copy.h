// Copies the file of the history index from a voter, which takes a fraction of the time of
// building it (docs/internals/history-index.md).

#pragma once

#include "server/http/router.h"
#include "server/peer/peer_client.h"
#include "server/repository/registry.h"

namespace weir::server {

void register_history_index_route(Router& router, RepositoryRegistry& repositories);

// Asks each unsuspected voter once, and stores the first file at `path`. Its blocks are checked
// when it is loaded. A failure is only logged, since the node can build the index.
void download_history_index(PeerClient& peers, replication::RepositoryId repository_id,
                            const Path& path);

}  // namespace weir::server
