#pragma once

#include <nlohmann/json_fwd.hpp>

#include "replication/model/sites.h"
#include "replication/replicated_log.h"
#include "server/http/router.h"
#include "server/metrics/metrics.h"
#include "server/sites/saturation_log.h"
#include "server/sites/storm_detector.h"

namespace weir::server {

// Tells each client its site, and whether to use that site's hosts, and counts the traffic of each
// site. It reads the node's state without a barrier, so a change of a site takes effect as the
// nodes apply it. Thread-safe.
class SiteService {
 public:
  // The references must outlive the service.
  SiteService(const replication::ReplicatedLog& log, std::vector<net::IpNetwork> trusted_proxies,
              Metrics& metrics);

  // Adds the endpoint `site`. The service must outlive `router`.
  void register_routes(Router& router);

  // Sets the site's headers in the response to an authorized request for a repository. Returns the
  // counter to which the caller adds the bytes of that response, or null if none counts them.
  std::shared_ptr<prometheus::Counter> start_response(const net::Request& request,
                                                      net::Response& response, bool is_node_busy);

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
  const replication::SiteIndex& get_index();
  Activity& get_activity(const std::string& site_name);
  void serve_site(net::Request& request, net::Response& response);

  const replication::ReplicatedLog& log_;
  const std::vector<net::IpNetwork> trusted_proxies_;
  Metrics& metrics_;

  std::mutex mutex_;  // Guards the fields below.
  uint64_t site_version_ = 0;
  replication::SiteIndex index_{{}};
  std::map<std::string, Activity> activities_by_site_;
  SaturationLog saturations_;
};

}  // namespace weir::server
