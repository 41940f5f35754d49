#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds the routes of server/peer/segment_protocol.h. They bypass admission control, because the
// request that causes each of them has been admitted on another node.
void register_segment_routes(Router& router, Services& services);

}  // namespace weir::server
