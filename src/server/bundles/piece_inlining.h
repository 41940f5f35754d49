#pragma once

#include "server/bundles/piece_supplier.h"

namespace weir::server {

// Adds its smallest pieces to `plan`, up to `request.max_inlined_bytes`. Returns their size.
// A piece that its cut has inlined stays so only within that limit.
uint64_t inline_pieces(PieceSupplier& supplier, Repository& repository,
                       const wire::BundleRequest& request, wire::BundlePlan& plan);

}  // namespace weir::server
