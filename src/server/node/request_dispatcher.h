#pragma once

#include "replication/replica.h"
#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/metrics/metrics.h"
#include "server/metrics/usage_log.h"
#include "server/sites/site_service.h"

namespace weir::server {

// Whether a request gets a reserved thread under overload: probes, and calls from other nodes.
bool is_essential_request(const net::Request& request);

// What every request passes through: authorization, routing, the limits of its identity, metrics
// and the log. Thread-safe once the routes are complete.
class RequestDispatcher {
 public:
  // `forward` handles the routes that need a voter, and is empty on a voter. The references must
  // outlive the dispatcher.
  RequestDispatcher(Authorizer authorizer, net::Handler forward, const replication::Replica& log,
                    AdmissionController& admission, SiteService& sites, Metrics& metrics);

  Router& get_router() { return router_; }

  void handle_request(net::Request& request, net::Response& response);

  // The field "activity" of a node in docs/operators/monitoring.md.
  nlohmann::json describe_activity() const;

 private:
  void dispatch_request(net::Request& request, net::Response& response);
  void invoke_route(const Route& route, net::Request& request, net::Response& response);
  void record_error(const net::Request& request, const Error& error);

  Router router_;
  const net::Handler forward_;
  const replication::Replica& log_;
  AdmissionController& admission_;
  SiteService& sites_;
  Metrics& metrics_;
  prometheus::Counter& repository_request_count_;
  prometheus::Counter& repository_sent_bytes_;
  // These three leave out the requests of other nodes.
  std::atomic<uint64_t> sync_count_ = 0;
  std::atomic<uint64_t> client_bytes_ = 0;
  UsageLog usage_log_;
};

}  // namespace weir::server
