#pragma once

#include "replication/replica.h"
#include "server/http/router.h"
#include "server/peer/voter_forwarder.h"
#include "server/push/push_service.h"
#include "server/repository/registry.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct RefRouteParts {
  replication::Replica& replica;
  RepositoryRegistry& repositories;
  PushService& pushes;
  VoterForwarder& forwarder;
};

// Adds the routes for protected refs, the audit log of ref updates, and restoring a ref from it.
void register_ref_routes(Router& router, const RefRouteParts& parts);

}  // namespace weir::server
