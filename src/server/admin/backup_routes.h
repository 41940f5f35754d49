#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds the route that streams a backup and the two that restore a repository. See docs/backup.md.
void register_backup_routes(Router& router, Services& services);

}  // namespace weir::server
