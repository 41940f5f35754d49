#pragma once

#include <nlohmann/json_fwd.hpp>

#include "server/http/router.h"
#include "server/peer/peer_client.h"
#include "server/tier/s3_bucket.h"

namespace weir::server {

// Adds the administration route that turns the tier on and off, and the peer routes with which it
// checks that every voter reaches the same bucket. `bucket` is null if this node has none.
void register_tier_routes(Router& router, replication::ReplicatedLog& log, PeerClient& peers,
                          S3Bucket* bucket);

// Returns a message for each of `voters` that cannot read what an active voter writes to the store,
// if the cluster uses one. During an outage it finds only voters with no store configured.
std::vector<std::string> list_bucket_problems(const replication::State& state, PeerClient& peers,
                                              const std::vector<Peer>& voters);

// The cluster-wide part of the tier's status.
nlohmann::json describe_tier(const replication::State& state);

}  // namespace weir::server
