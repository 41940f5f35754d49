// The nodes of this client's site, and whether they are down. It does no I/O.

#pragma once

#include <set>

#include "client/transport/node_set.h"

namespace weir::client {

// How long bulk reads wait for the nodes of their site before they cross its link.
inline constexpr std::chrono::seconds kMaxSiteWait{30};

// Times are Unix times, since commands pass them on in the node file. Not thread-safe.
class SiteNodes {
 public:
  SiteNodes() = default;
  SiteNodes(std::vector<NodeIndex> nodes, int64_t failure_time)
      : nodes_(std::move(nodes)), failure_time_(failure_time) {}

  // It is empty if the client is in no site, or if that site has no node or every node.
  const std::vector<NodeIndex>& get_nodes() const { return nodes_; }
  // Since when every node has failed, or zero.
  int64_t get_failure_time() const { return failure_time_; }

  // Whether bulk reads use only these nodes: there are some, and they are not known to be down.
  bool is_exclusive(int64_t now) const;

  // These ignore a node of another site.
  void record_failure(NodeIndex node, int64_t now);
  void record_response(NodeIndex node);

 private:
  std::vector<NodeIndex> nodes_;
  std::set<NodeIndex> failed_nodes_;  // Since the last response of any.
  int64_t failure_time_ = 0;
};

}  // namespace weir::client
