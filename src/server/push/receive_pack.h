#pragma once

#include "replication/replica.h"
#include "server/durability/segment_replicator.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/metrics/metrics.h"
#include "server/peer/peer_client.h"
#include "server/peer/voter_forwarder.h"
#include "server/push/push_service.h"
#include "server/repository/disk_space.h"
#include "server/repository/registry.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct ReceivePackRouteParts {
  replication::Replica& replica;
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  PeerClient& peers;
  const DiskSpace& disk;
  const SegmentReplicator& replicator;
  PushService& pushes;
  VoterForwarder& forwarder;
  Metrics& metrics;
  bool requires_tokens;
};

// Adds Git's smart HTTP routes for pushes. Every client pushes with protocol version 0.
void register_receive_pack_routes(Router& router, const ReceivePackRouteParts& parts);

}  // namespace weir::server
