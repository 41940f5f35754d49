#pragma once

#include "platform/threads.h"
#include "replication/replicated_log.h"
#include "server/sites/site_map.h"

namespace weir::server {

// Keeps the SiteMap of this node current. Names are resolved in the background, and only while
// there are sites. A name keeps its last addresses while it cannot be resolved. Thread-safe.
class NodeSites {
 public:
  // `log` must outlive it.
  explicit NodeSites(const replication::ReplicatedLog& log);

  // It never waits for the network.
  std::shared_ptr<const SiteMap> get_map() const;

 private:
  std::vector<replication::Member> list_nodes() const;
  void resolve_names(const std::stop_token& stop_token);

  const replication::ReplicatedLog& log_;

  mutable std::mutex mutex_;  // Guards the three fields below.
  SiteMap::Addresses resolved_addresses_;
  mutable std::shared_ptr<const SiteMap> map_;      // Null after a change of an address.
  mutable std::pair<uint64_t, uint64_t> versions_;  // Of the sites and the members in `map_`.

  absl::flat_hash_map<std::string, Deadline> resolution_deadlines_;  // By URL. For `task_` only.
  PeriodicTask task_;
};

}  // namespace weir::server
