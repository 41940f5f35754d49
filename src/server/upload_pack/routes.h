#pragma once

#include "server/http/router.h"
#include "server/node/services.h"

namespace weir::server {

// Adds Git's smart HTTP fetch service, in protocol versions 0 and 2 (docs/git-protocol.md).
void register_upload_pack_routes(Router& router, Services& services);

}  // namespace weir::server
