#pragma once

#include "replication/replica.h"
#include "server/admin/readiness_check.h"
#include "server/durability/segment_cleaner.h"
#include "server/http/router.h"
#include "server/maintenance/maintainer.h"
#include "server/peer/peer_client.h"
#include "server/repository/disk_space.h"
#include "server/repository/registry.h"
#include "server/sites/site_service.h"
#include "server/tier/tier.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct StatusRouteParts {
  replication::Replica& replica;
  RepositoryRegistry& repositories;
  PeerClient& peers;
  const DiskSpace& disk;
  const SegmentCleaner& cleaner;
  TierAccess* tier;               // Null without an object store.
  const TierWorker* tier_worker;  // Likewise.
  const ReadinessCheck& readiness;
  const Maintainer& maintainer;
  SiteService& sites;
  std::function<nlohmann::json()> describe_activity;
};

// Adds the route that reports on the whole cluster, and the peer route that it collects from. They
// take no read barrier for their answer, so they work while the cluster has no quorum.
void register_status_routes(Router& router, const StatusRouteParts& parts);

}  // namespace weir::server
