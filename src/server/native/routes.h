#pragma once

#include "server/http/router.h"
#include "server/node/services.h"

namespace weir::server {

// Adds the endpoints of the native protocol (docs/native-protocol.md). The router's handlers own
// the protocol's caches and its background task.
void register_native_routes(Router& router, Services& services);

}  // namespace weir::server
