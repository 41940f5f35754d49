#pragma once

#include "server/http/router.h"
#include "server/node/services.h"

namespace weir::server {

// Adds the endpoints of wire/promises.h. Read access suffices to pin, within the caller's quota.
void register_promise_routes(Router& router, Services& services);

}  // namespace weir::server
