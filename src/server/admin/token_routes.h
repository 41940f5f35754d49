#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds the routes that create, list and revoke tokens.
void register_token_routes(Router& router, Services& services);

}  // namespace weir::server
