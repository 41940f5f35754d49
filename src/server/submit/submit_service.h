#pragma once

#include "server/http/router.h"
#include "server/peer/peer_client.h"
#include "server/repository/disk_space.h"
#include "server/repository/registry.h"
#include "server/submit/branch_holds.h"
#include "server/submit/submit_queue.h"

namespace weir::server {

// Sends every submit to the queue of one voter, so that the submits of different voters do not
// race. Thread-safe.
class SubmitService {
 public:
  // The references must outlive the service.
  SubmitService(RepositoryRegistry& repositories, PeerClient& peers, const DiskSpace& disk,
                const SegmentReplicator& replicator, BranchHolds& branch_holds, Metrics& metrics);

  // The objects of `request` are committed. `is_repeated` says that another copy may have been
  // executed; after a refusal none lands. After an exception the submit may or may not land.
  proto::SubmitResult land_submit(Repository& repository, const proto::SubmitRequest& request,
                                  bool is_repeated);

  // Adds the routes through which other voters reach the queue and the holds, and the one that
  // tells a client what its commit has landed as. The service must outlive `router`'s use.
  void register_routes(Router& router);

 private:
  // Sets `is_repeated` if it has asked more than one voter.
  proto::SubmitResult send_to_queue(Repository& repository, proto::SubmitRequest request,
                                    bool& is_repeated);
  // Returns nullopt, with no effect, while this voter is degraded or has lately lagged behind a
  // submit's sender. Its batches would lose every race with those of the next voter.
  std::optional<proto::SubmitResult> try_land_here(Repository& repository,
                                                   const proto::SubmitRequest& request);
  proto::SubmitResult call_voter(const Peer& voter, const proto::SubmitRequest& request);
  void hold_branch_on_voters(const proto::BranchHold& hold);
  void set_local_hold(const proto::BranchHold& hold);
  void serve_hold(net::Request& request, net::Response& response);
  void serve_voter(net::Request& request, net::Response& response);
  void serve_landing(net::Request& request, net::Response& response);

  RepositoryRegistry& repositories_;
  PeerClient& peers_;
  const DiskSpace& disk_;
  BranchHolds& branch_holds_;
  SubmitQueue queue_;
  std::atomic<Deadline> lagging_until_;
  prometheus::Counter& landed_count_;
  prometheus::Counter& refused_count_;
};

}  // namespace weir::server
