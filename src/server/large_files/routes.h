#pragma once

#include "server/http/router.h"
#include "server/node/services.h"

namespace weir::server {

// Adds the endpoints of wire/large_files.h.
void register_large_file_routes(Router& router, Services& services);

}  // namespace weir::server
