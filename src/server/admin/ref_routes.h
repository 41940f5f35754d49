#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds the routes for protected refs, the audit log of ref updates, and restoring a ref from it.
void register_ref_routes(Router& router, Services& services);

}  // namespace weir::server
