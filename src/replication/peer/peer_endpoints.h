#pragma once

#include "replication/etcd/etcd_supervisor.h"
#include "replication/replica.h"

namespace weir::replication {

// The parts of a voter that answer the calls in peer/messages.h. They must outlive the endpoints.
struct PeerContext {
  Replica& replica;
  const AppliedState& applied_state;
  EtcdClient& etcd;
  EtcdSupervisor& supervisor;
};

std::vector<PeerEndpoint> make_peer_endpoints(const PeerContext& context);

}  // namespace weir::replication
