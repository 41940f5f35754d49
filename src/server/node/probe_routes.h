#pragma once

#include "server/node/services.h"

namespace weir::server {

// A node is ready when it has loaded its repositories and can pass a read barrier. Returns why it
// is not. It blocks for at most a few seconds.
std::optional<std::string> find_readiness_problem(Services& services);

// Adds /healthz, /readyz and /metrics.
void register_probe_routes(Router& router, Services& services);

}  // namespace weir::server
