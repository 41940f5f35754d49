#pragma once

#include "server/bundles/piece_supplier.h"

namespace weir::server {

// Adds to `plan` the digests of the stored pieces, and those and the inlined pieces that `request`
// asks for. Returns the inlined bytes.
uint64_t complete_plan(PieceSupplier& supplier, Repository& repository,
                       const wire::BundleRequest& request, wire::BundlePlan& plan);

}  // namespace weir::server
