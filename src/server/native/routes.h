#pragma once

#include "server/http/admission.h"
#include "server/http/router.h"
#include "server/native/slice_caches.h"
#include "server/repository/registry.h"

namespace weir::server {

// Returns the plan of bundles for a request that selects trees, or nullopt if the trees should
// travel in history slices. The reader has the trees of the request.
using TreeBundlePlanner = std::function<std::optional<wire::BundlePlan>(
    Repository&, const storage::ObjectReader&, const wire::BundleRequest&)>;

// Adds the endpoints of the native protocol (docs/internals/native-protocol.md). The router's
// handlers own the protocol's caches and its background task.
void register_native_routes(Router& router, RepositoryRegistry& repositories,
                            AdmissionController& admission, SliceCaches& caches,
                            TreeBundlePlanner plan_trees);

}  // namespace weir::server
