#pragma once

#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/metrics/metrics.h"
#include "server/peer/peer_client.h"
#include "server/repository/registry.h"
#include "server/sites/site_service.h"

namespace weir::server {

// They must outlive the router.
struct SwarmDependencies {
  replication::Replica& replica;
  PeerClient& peers;
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  SiteService& sites;
  Metrics& metrics;
};

// Makes the node a tracker and a seed for hosts. Call it after the routes of slices, objects and
// chunks have been added: pieces are their responses.
void register_swarm_routes(Router& router, const SwarmDependencies& dependencies);

}  // namespace weir::server
