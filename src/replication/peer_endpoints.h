#pragma once

#include "replication/log/read_barrier.h"
#include "replication/peer/cluster_clock.h"
#include "replication/peer/latency_monitor.h"
#include "replication/peer/majority_log.h"
#include "replication/replica.h"
#include "replication/voter/etcd_supervisor.h"

namespace weir::replication {

// The parts of a voter that answer the calls in peer/messages.h. They must outlive the endpoints.
struct PeerContext {
  Replica& replica;
  const AppliedState& applied_state;
  EtcdClient& etcd;
  EtcdSupervisor& supervisor;
  const LatencyMonitor& latency_monitor;
  const ClusterClock& clock;
  const MajorityLog& majority_log;
  ReadBarrier& barrier;
  VoterClient& peers;
  const PositionFile& position_file;
};

std::vector<PeerEndpoint> make_voter_endpoints(const PeerContext& context);

// `applied_state` must outlive the endpoints.
std::vector<PeerEndpoint> make_edge_endpoints(const AppliedState& applied_state);

// The endpoints that edges have too. `peers` must outlive its endpoint.
PeerEndpoint make_announcement_endpoint(VoterClient& peers);
PeerEndpoint make_format_level_endpoint();

}  // namespace weir::replication
