// The metrics of components that keep plain counters and do not know Prometheus.

#pragma once

#include "net/http_server.h"
#include "server/node/services.h"

namespace weir::server {

// The arguments must live until the HTTP server has stopped.
void observe_node(Services& services, const storage::StorageCaches& caches);
void observe_http_server(Metrics& metrics, const net::HttpServer& server);

}  // namespace weir::server
