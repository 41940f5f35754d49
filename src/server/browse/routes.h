#pragma once

#include "server/edge/edge_cache.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/repository/registry.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct BrowseRouteParts {
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  EdgeCache* edge_cache;  // Null on a voter.
};

// Adds the routes of docs/users/downloads.md and docs/users/browse-api.md.
void register_browse_routes(Router& router, const BrowseRouteParts& parts);

}  // namespace weir::server
