#pragma once

#include "server/bundles/piece_supplier.h"

namespace weir::server {

// Adds its smallest pieces to `plan`, up to `request.max_inlined_bytes`. Returns their size.
uint64_t inline_pieces(PieceSupplier& supplier, Repository& repository,
                       const wire::BundleRequest& request, wire::BundlePlan& plan);

}  // namespace weir::server
