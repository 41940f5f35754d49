#pragma once

#include <nlohmann/json_fwd.hpp>

#include "replication/replica.h"
#include "server/http/router.h"

namespace weir::server {

// Returns an array with the name, networks and settings of each site.
nlohmann::json describe_sites(const replication::State& state);

// Adds the routes that add, list, change and remove sites.
void register_site_routes(Router& router, replication::Replica& replica);

}  // namespace weir::server
