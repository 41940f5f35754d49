#pragma once

#include "server/http/router.h"
#include "server/node/services.h"

namespace weir::server {

// Serves wire/prefetch.h. `services` must outlive `router`.
void register_prefetch_routes(Router& router, Services& services);

}  // namespace weir::server
