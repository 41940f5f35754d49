#pragma once

#include "server/node/services.h"

namespace weir::server {

// The endpoints of wire/locks.h.
void register_lock_routes(Router& router, Services& services);

// The Git LFS locking API, under URL/NAME.git/info/lfs/locks.
void register_lfs_lock_routes(Router& router, Services& services);

}  // namespace weir::server
