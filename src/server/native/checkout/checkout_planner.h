#pragma once

#include "replication/model/members.h"
#include "server/native/checkout/tree_differ.h"
#include "wire/checkout.h"

namespace weir::server {

// Cuts the blobs that `request` selects into slices of about equal cost to the client, along
// subtree boundaries. The subtrees of a slice have affinities that one of `node_urls` owns. It
// reads trees only. Throws invalid_input for a malformed cone directory, and what TreeDiffer
// throws.
wire::CheckoutPlan plan_checkout(TreeDiffer& differ, const wire::CheckoutRequest& request,
                                 std::span<const std::string> node_urls);

// Returns the nodes that serve most slices: the active edges, or the active voters if there is
// none.
std::vector<std::string> list_slice_owner_urls(const replication::Membership& membership);

}  // namespace weir::server
