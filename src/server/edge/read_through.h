#pragma once

#include <map>

#include "server/edge/shared_responses.h"
#include "server/http/router.h"
#include "server/metrics/metrics.h"
#include "server/peer/voter_forwarder.h"
#include "server/repository/registry.h"

namespace weir::server {

// A new edge must download and index a repository's history before it can answer from it, which
// takes minutes at 2 million commits. Meanwhile, and while its catalog is outdated, it passes the
// reads of objects to a voter. So it does with a read that needs a push behind a long download.
// A remote edge shares and caches the responses. Thread-safe.
class ReadThrough {
 public:
  // The arguments must outlive it.
  ReadThrough(RepositoryRegistry& repositories, EdgeCache& cache, PeerClient& peers,
              AdmissionController& admission, Metrics& metrics);

  // Makes those of `routes` that read objects use `forwarder` while their repository is loading. A
  // request waits briefly for one that has only begun to load, since most are small.
  void wrap_routes(std::span<Route> routes, VoterForwarder& forwarder);

 private:
  void forward_shareable_read(VoterForwarder& forwarder, net::Request& request,
                              net::Response& response);
  bool is_needed(const net::Request& request);
  Deadline get_wait_deadline(replication::RepositoryId id);

  RepositoryRegistry& repositories_;
  const PeerClient& peers_;
  SharedResponses shared_responses_;
  prometheus::Counter& request_count_;
  std::mutex mutex_;  // Guards `wait_deadlines_`.
  std::map<replication::RepositoryId, Deadline> wait_deadlines_;
};

}  // namespace weir::server
