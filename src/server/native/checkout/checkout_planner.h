#pragma once

#include "server/native/checkout/tree_differ.h"
#include "wire/checkout.h"

namespace weir::server {

// Cuts the blobs that `request` selects into slices of about equal cost to the client, along
// subtree boundaries. It reads trees only. Throws invalid_input for a malformed cone directory, and
// what TreeDiffer throws.
wire::CheckoutPlan plan_checkout(TreeDiffer& differ, const wire::CheckoutRequest& request);

}  // namespace weir::server
