#pragma once

#include "replication/replica.h"
#include "server/http/router.h"

namespace weir::server {

// Adds the routes that list, disable, enable and unlink users.
void register_user_routes(Router& router, replication::Replica& replica);

}  // namespace weir::server
