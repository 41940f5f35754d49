#pragma once

#include "server/auth/sign_in/token_exchange.h"
#include "server/http/router.h"

namespace weir::server {

// Adds the routes of `weir login`, `weir logout` and `weir whoami` (wire/sign_in.h).
void register_sign_in_routes(Router& router, replication::Replica& replica,
                             TokenExchange& exchange);

}  // namespace weir::server
