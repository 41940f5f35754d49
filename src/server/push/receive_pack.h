#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds Git's smart HTTP routes for pushes. Every client pushes with protocol version 0.
void register_receive_pack_routes(Router& router, Services& services);

}  // namespace weir::server
