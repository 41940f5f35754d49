#pragma once

#include "replication/replica.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/repository/registry.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct LockRouteParts {
  replication::Replica& replica;
  RepositoryRegistry& repositories;
  AdmissionController& admission;
};

// The endpoints of wire/locks.h.
void register_lock_routes(Router& router, const LockRouteParts& parts);

// The Git LFS locking API, under URL/NAME.git/info/lfs/locks. Call it after the routes that fetch
// and push have been added.
void register_lfs_lock_routes(Router& router, const LockRouteParts& parts);

}  // namespace weir::server
