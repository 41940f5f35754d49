#pragma once

#include <nlohmann/json_fwd.hpp>

#include "net/exchange.h"
#include "replication/model/sites.h"
#include "replication/replicated_log.h"
#include "server/metrics/metrics.h"
#include "server/sites/node_sites.h"
#include "server/sites/saturation_log.h"
#include "server/sites/storm_detector.h"

namespace weir::server {

// Tells each client its site, that site's nodes, and whether to use that site's hosts, and counts
// the traffic of each site. It reads the node's state without a barrier, so a change of a site
// takes effect as the nodes apply it. Thread-safe.
class SiteService {
 public:
  // The references must outlive the service.
  SiteService(const replication::ReplicatedLog& log, const NodeSites& node_sites,
              std::vector<net::IpNetwork> trusted_proxies, Metrics& metrics);

  // Sets the site's headers in the response to an authorized request for a repository. Returns the
  // counter to which the caller adds the bytes of that response, or null if none counts them.
  std::shared_ptr<prometheus::Counter> start_response(const net::Request& request,
                                                      net::Response& response, bool is_node_busy);

  // Throws conflict unless the caller has `address`, in the site `site_name`, which allows peers.
  void check_host(const net::Request& request, std::string_view site_name,
                  std::string_view address);
  // Counts what the caller says that it has received from other hosts.
  void record_host_bytes(const net::Request& request, uint64_t byte_count);

  // Returns {SITE: {"node_bytes": N, "host_bytes": N}}, counted since this node's start.
  nlohmann::json describe_traffic();
  // Names a network that has saturated this node and is in no site, with the remedy. It is empty if
  // there is none.
  std::string describe_saturation();

 private:
  struct Activity {
    prometheus::Counter& node_bytes;
    prometheus::Counter& host_bytes;
    StormDetector storms;
  };

  std::optional<net::IpAddress> find_address(const net::Request& request) const;
  // These two require `mutex_`, and their results are valid while it is held.
  const proto::Site* find_site(const std::optional<net::IpAddress>& address);
  Activity& get_activity(const std::string& site_name);

  const replication::ReplicatedLog& log_;
  const NodeSites& node_sites_;
  const std::vector<net::IpNetwork> trusted_proxies_;
  Metrics& metrics_;

  std::mutex mutex_;  // Guards the fields below.
  uint64_t site_version_ = 0;
  replication::SiteIndex index_{{}};
  std::map<std::string, Activity> activities_by_site_;
  SaturationLog saturations_;
};

}  // namespace weir::server
