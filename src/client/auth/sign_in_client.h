// The requests to a cluster's sign-in routes (wire/sign_in.h).

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/auth/provider_client.h"

namespace weir::client {

ProviderRegistration fetch_provider_registration(const Config& config, const std::string& base_url);

// Stores a new token of the cluster in `login`, and returns the node's description of it. It asks
// `login.base_url`, and the voters if that is down.
nlohmann::json exchange_provider_token(const Config& config, const std::string& provider_token,
                                       proto::StoredLogin& login);

void revoke_login_token(const Config& config, const proto::StoredLogin& login);

// Describes the token that any other command would send to `url`, a URL below `base_url`.
nlohmann::json describe_own_token(const Config& config, const std::string& url,
                                  const std::string& base_url);

}  // namespace weir::client
