#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds the route that reports on the whole cluster, and the peer route that it collects from. They
// take no read barrier for their answer, so they work while the cluster has no quorum.
void register_status_routes(Router& router, Services& services);

}  // namespace weir::server
