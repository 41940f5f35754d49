// What the handlers of plans, slices and bundles take from their requests.

#pragma once

#include "git/sparse_profile.h"
#include "net/exchange.h"
#include "server/repository/repository.h"
#include "util/outage.h"
#include "wire/checkout.h"

namespace weir::server {

// Returns the route's {key}. Throws invalid_input unless it is hex of a key's length.
Bytes read_key_parameter(const net::Request& request);

// Throws not_found or expired unless each of `ids`, and so everything that it reaches, is present.
storage::ObjectReader open_reader_with_objects(Repository& repository,
                                               std::span<const git::ObjectId> ids);
// The same for the trees of `query`. Throws invalid_input for another hash algorithm.
storage::ObjectReader open_checkout_reader(Repository& repository,
                                           const wire::CheckoutRequest& query);

git::SparseProfile make_profile(const wire::CheckoutRequest& query);

// Calls `create_plan` again without the base of `query`, if a tree is unreadable. The client has
// the base, so it does not need this node's copy.
template <typename CreatePlan>
auto plan_with_optional_base(wire::CheckoutRequest query, CreatePlan create_plan) {
  std::invoke_result_t<CreatePlan, const wire::CheckoutRequest&> plan;
  if (query.base_tree && run_unless_unreadable([&] { plan = create_plan(query); })) {
    return plan;
  }
  query.base_tree.reset();
  return create_plan(query);
}

}  // namespace weir::server
