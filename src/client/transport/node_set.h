// Chooses the node for each request from what this client has observed. It does no I/O.

#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "util/clock.h"

namespace weir::client {

// A position in a NodeSet. Nodes are never removed, so it stays valid.
using NodeIndex = size_t;

// Nodes rank by health, then by distance. Among the best, a request goes to the first in this
// client's order, so that it reuses one connection. A request with an affinity goes to the
// node that rendezvous hashing gives it, unless that node has more than its share of this client's
// requests in flight: a slow node collects them, so work moves to idle nodes.
//
// Once a node reports a queue, more connections gain nothing and cost it handshakes. Bulk requests
// are then limited for each node, and go to whichever of a few nodes answers first. Thread-safe.
class NodeSet {
 public:
  // Adds the URLs that are new or retired.
  void add_nodes(const std::vector<std::string>& urls);
  // The nodes that are not in `kept_urls` get no more requests.
  void retire_other_nodes(const std::vector<std::string>& kept_urls);
  std::vector<std::string> get_urls() const;
  std::string get_url(NodeIndex node) const;
  size_t get_count() const;

  // Marks every other node as far. A far node is used only while no near one is healthy.
  void set_near_nodes(const std::vector<NodeIndex>& near_nodes);

  // Replaces the order in which the nodes were added by a random one, so that many clients load the
  // nodes evenly, also after one has failed.
  void shuffle();
  void move_to_front(NodeIndex node);

  // Returns the best node that is not in `excluded`, and counts a request in flight on it until
  // release().
  std::optional<NodeIndex> acquire(std::optional<uint64_t> affinity,
                                   const std::vector<NodeIndex>& excluded);
  // Like acquire(), whatever this client's load and whichever nodes have refused it, so that the
  // clients that reach the same nodes agree.
  std::optional<NodeIndex> acquire_owner(uint64_t affinity, const std::vector<NodeIndex>& excluded);
  // Like acquire(), among the healthy nodes that are neither marked busy nor at their limit.
  // While a near node is marked it returns no far one: the wide-area link is no spare capacity.
  std::optional<NodeIndex> acquire_idle(std::optional<uint64_t> affinity,
                                        std::vector<NodeIndex> excluded);
  // Like acquire(), for a request that a saturated node would queue. It waits while each node that
  // it may use is at its limit, unless a stop is requested. Call release_bulk() before release().
  std::optional<NodeIndex> acquire_bulk(std::optional<uint64_t> affinity,
                                        const std::vector<NodeIndex>& excluded,
                                        const std::stop_token& stop_token);
  void release_bulk(NodeIndex node);
  void release(NodeIndex node);

  // `length` requests wait on `node`. If those cannot all be this client's, its limit falls to one,
  // as does that of each node that has none yet. If none wait, its limit grows by one.
  void record_queue_length(NodeIndex node, size_t length);
  // A node that has failed reports nothing, and a limit would only delay the retries.
  void remove_bulk_limit(NodeIndex node);

  // The mark lasts a few seconds, and does not change a node's rank.
  void mark_busy(NodeIndex node);
  bool is_busy(NodeIndex node) const;
  bool has_busy_node() const;

  // A node that failed is unhealthy for `duration`.
  void mark_unhealthy(NodeIndex node, Clock::duration duration);
  // The same for a node that has refused a request, except that it stays an owner.
  void mark_overloaded(NodeIndex node, Clock::duration duration);
  bool is_healthy(NodeIndex node) const;
  bool has_healthy_node() const;

 private:
  struct Node {
    std::string url;
    bool is_far = false;
    bool is_retired = false;
    size_t in_flight_count = 0;
    size_t bulk_count = 0;  // Of those in flight.
    size_t bulk_limit = SIZE_MAX;
    Deadline unhealthy_until;
    Deadline failed_until;  // Like `unhealthy_until`, without refusals.
    Deadline busy_until;
  };

  std::vector<NodeIndex> list_best_nodes(
      const std::vector<NodeIndex>& excluded,
      Deadline Node::* penalty_end = &Node::unhealthy_until) const;
  NodeIndex select_by_affinity(uint64_t affinity, const std::vector<NodeIndex>& candidates) const;

  // Returns those of `candidates` that may get another bulk request.
  std::vector<NodeIndex> list_bulk_nodes(const std::vector<NodeIndex>& candidates) const;

  mutable std::mutex mutex_;
  std::condition_variable_any bulk_capacity_changed_;
  std::vector<Node> nodes_;
  std::vector<NodeIndex> order_;
};

}  // namespace weir::client
