#pragma once

#include "server/edge/edge_cache.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/peer/voter_forwarder.h"
#include "server/push/push_service.h"
#include "server/repository/registry.h"
#include "storage/ingest/ingest_options.h"

namespace weir::server {

// What the routes use. All of it must outlive them.
struct LargeFileRouteParts {
  RepositoryRegistry& repositories;
  AdmissionController& admission;
  EdgeCache* edge_cache;  // Null on a voter.
  PushService& pushes;
  const storage::IngestLimits& push_limits;
  VoterForwarder& forwarder;
};

// Adds the endpoints of wire/large_files.h.
void register_large_file_routes(Router& router, const LargeFileRouteParts& parts);

}  // namespace weir::server
