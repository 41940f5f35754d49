#pragma once

#include "server/http/router.h"

namespace weir::server {

// Serves the page of docs/users/web.md at /, and its files below /web/assets/. They hold no data
// of the cluster, and need no token.
void register_web_routes(Router& router);

}  // namespace weir::server
