#pragma once

#include "replication/replica.h"
#include "server/durability/segment_replicator.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/peer/voter_forwarder.h"
#include "server/repository/disk_space.h"
#include "server/repository/registry.h"
#include "server/tier/tier.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct BackupRouteParts {
  replication::Replica& replica;
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  const DiskSpace& disk;
  const SegmentReplicator& replicator;
  TierAccess* tier;  // Null without an object store.
  VoterForwarder& forwarder;
  std::string sign_in_settings;  // SignInOptions::portable_text.
};

// Adds the routes that stream a backup and restore a repository (docs/internals/backup.md).
void register_backup_routes(Router& router, const BackupRouteParts& parts);

}  // namespace weir::server
