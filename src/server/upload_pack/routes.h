#pragma once

#include "server/diff/tree_cache.h"
#include "server/edge/edge_cache.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/repository/registry.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct UploadPackRouteParts {
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  EdgeCache* edge_cache;  // Null on a voter.
  TreeCache& trees;
};

// Adds Git's smart HTTP fetch service, in versions 0 and 2 (docs/users/git-compatibility.md).
void register_upload_pack_routes(Router& router, const UploadPackRouteParts& parts);

}  // namespace weir::server
