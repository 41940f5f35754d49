#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "net/http_client.h"
#include "platform/threads.h"
#include "replication/replica.h"
#include "server/http/admission.h"
#include "util/single_flight.h"

namespace weir::server {

class NodeSites;

using Peer = replication::Member;

// How long a request waits while no byte moves. One timeout cannot tell a dead peer from a busy
// one, so a peer is probed while a request to it is stalled.
struct PeerTimeouts {
  Milliseconds silent;  // If the peer does not answer the probe either.
  Milliseconds busy;    // If it does.
};

// Calls the other nodes of the cluster, and chooses among them. Thread-safe.
//
// A peer that fails to answer is *suspected* until a background probe reaches it again. Suspicion
// only changes the order in which peers are tried, so a paused or partitioned peer costs one
// timeout, not one for each request.
class PeerClient {
 public:
  // `replica` supplies the membership and the TLS credentials. The arguments must outlive the
  // client.
  PeerClient(replication::Replica& replica, const NodeSites& sites,
             const AdmissionController& admission);

  // Cancels the calls in progress and makes later ones throw unavailable.
  void stop() { stop_source_.request_stop(); }

  const Peer& get_self() const { return replica_.get_options().self; }
  bool is_edge() const { return get_self().role == replication::Role::edge; }

  // Whether this node is in a site that has no voter.
  bool is_remote() const;
  bool has_site() const;
  // Whether this node's site may have to serve from its caches alone.
  bool has_offline_reads() const;

  // The other voters, in the rendezvous order of `affinity` that clients use too, with those of
  // other sites, then the slow and then the suspected ones last.
  std::vector<Peer> list_voters(uint64_t affinity = 0) const;

  // Where to get the immutable data that has `affinity`. On an edge the voters are preceded by the
  // unsuspected edge of its site that ranks highest for it, unless that is this node. Requests
  // between edges therefore go only up the ranking, and cannot form a cycle.
  //
  // An edge with spare capacity passes over busy edges, whose work it may be taking over, unless
  // it is remote: the bytes would cross its site's link twice.
  std::vector<Peer> list_sources(uint64_t affinity) const;

  // The other edges of this node's site that are not suspected.
  std::vector<Peer> list_site_edges() const;

  // Returns a request for `target`, a path and query, that stop() cancels.
  net::ClientRequest make_request(const Peer& peer, std::string method,
                                  std::string_view target) const;
  // The same with `timeouts`, which are raised for the link between two sites.
  net::ClientRequest make_request(const Peer& peer, std::string method, std::string_view target,
                                  const PeerTimeouts& timeouts);
  // These are net::HttpClient's, and suspect `peer` if it does not answer.
  net::ClientResponse send(const Peer& peer, const net::ClientRequest& request);
  std::unique_ptr<net::ResponseStream> open(const Peer& peer, const net::ClientRequest& request);

  // Calls `attempt` with each of `peers` until a call returns. After a round of transient failures
  // it starts again with longer timeouts. Throws unavailable, naming `subject` and each
  // peer's failure. An io_failure is taken to be local, and is rethrown at once. If a peer
  // reports an outage (util/outage.h), or is alive and exceeds the longest timeout, that round is
  // the last and the error is an outage too. While this node's site is offline, there is one
  // round, without the suspected voters, and the error says so.
  using Attempt = absl::FunctionRef<void(const Peer& peer, const PeerTimeouts& timeouts)>;
  void try_peers(const std::vector<Peer>& peers, std::string_view subject, Attempt attempt);

  bool is_suspected(const Peer& peer) const;
  bool is_slow(const Peer& voter) const { return replica_.is_voter_slow(voter.name); }

 private:
  bool passes_busy_edges() const { return !admission_.is_busy() && !is_remote(); }
  bool is_busy(const Peer& peer) const;
  void record_failure(const Peer& peer, const Error& error);
  // Returns whether the peer answers within `timeout`. Concurrent calls share one probe.
  bool probe_peer(const Peer& peer, Milliseconds timeout);
  void probe_suspected_peers();
  void try_peers_offline(const std::vector<Peer>& peers, std::string_view subject, Attempt attempt,
                         const Error& offline_error);

  replication::Replica& replica_;
  const NodeSites& sites_;
  const AdmissionController& admission_;
  net::HttpClient http_;
  std::stop_source stop_source_;
  SingleFlight<std::pair<std::string, int64_t>, bool> probes_;  // By name and timeout.
  mutable std::mutex mutex_;                                    // Guards the two fields below.
  absl::flat_hash_set<std::string> suspected_names_;
  absl::flat_hash_map<std::string, Deadline> busy_until_by_name_;
  PeriodicTask probe_task_;
};

}  // namespace weir::server
