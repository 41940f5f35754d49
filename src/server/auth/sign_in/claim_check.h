// Decides what the claims of a provider's token grant. It does no I/O, and verifies no signature.

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "replication/model/users.pb.h"
#include "server/auth/sign_in/sign_in_options.h"

namespace weir::server {

// Returns the sign-in that `claims` permit at `unix_time`, without the new token's id and hash.
// Throws unauthenticated, naming the claim, if they permit none.
//
// A user's new token expires `token_lifetime` after the provider issued these claims. So a token
// that was kept from before the account was disabled does not extend its access.
proto::SignInRecord check_claims(const SignInOptions& options, const nlohmann::json& claims,
                                 int64_t unix_time);

}  // namespace weir::server
