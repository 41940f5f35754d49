#pragma once

#include <set>

#include "client/transport/node_directory.h"

namespace weir::client {

// The nodes that say that their site is offline. The site's link is then probably down, and each
// node behind it would cost a timeout, so one probe asks them all at once. Thread-safe.
class OfflineNodes {
 public:
  // Call it for each response.
  void record_response(NodeIndex node, bool is_offline);

  // While a node is offline, returns the nodes of other sites if none of them accepts a connection.
  std::vector<NodeIndex> list_unreachable_nodes(NodeDirectory& directory);

 private:
  std::mutex mutex_;  // Guards the fields below. It is held during a probe.
  std::set<NodeIndex> offline_nodes_;
  std::vector<NodeIndex> unreachable_nodes_;
  Deadline next_probe_time_;
};

}  // namespace weir::client
