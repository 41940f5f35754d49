// The JSON pages of docs/users/browse-api.md that come from the replicated state.

#pragma once

#include "server/browse/page.h"

namespace weir::server {

// The caller of an authorized request, and the repositories that it may read.
nlohmann::json list_readable_repositories(const replication::State& state,
                                          const net::Request& request);

// These read the query parameters of `request`.
nlohmann::json list_ref_page(const RefSnapshot& refs, const net::Request& request);
nlohmann::json list_lock_page(const RefSnapshot& refs, const net::Request& request);

}  // namespace weir::server
