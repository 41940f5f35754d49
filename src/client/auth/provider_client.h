// The requests of a public OAuth 2.0 client to an OpenID Connect provider: the device flow (RFC
// 8628), refresh (RFC 6749) and revocation (RFC 7009). An ID token is opaque here: a node reads it.
//
// A refusal throws unauthenticated, and a provider that is down throws unavailable.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/auth/stored_login.pb.h"
#include "client/store/config.h"

namespace weir::client {

struct ProviderRegistration {
  std::string issuer;
  std::string client_id;
  std::string scopes;
};

struct DevicePrompt {
  std::string url;  // It may hold the code already.
  std::string user_code;
  std::string issuer;
};

// Waits until the user has confirmed the prompt in a browser. Fills `grant`, and returns the ID
// token. Before the prompt, it throws permission_denied unless the provider confirms that the
// server at `base_url`, which has stated `registration`, belongs to that client.
std::string run_device_flow(const Config& config, const ProviderRegistration& registration,
                            const std::string& base_url,
                            absl::FunctionRef<void(const DevicePrompt&)> show_prompt,
                            proto::RefreshGrant& grant);

// Returns a new ID token, or an empty string if the provider sends none. It may replace the refresh
// token in `grant`, which the caller must then store.
std::string refresh_id_token(const Config& config, proto::RefreshGrant& grant);

// Does nothing if there is no refresh token, or the provider cannot revoke one.
void revoke_refresh_token(const Config& config, const proto::RefreshGrant& grant);

}  // namespace weir::client
