// The JSON routes of single sign-on. docs/internals/sign-in.md describes their fields.

#pragma once

#include <string_view>

namespace weir::wire {

// GET: the provider at which users sign in.
inline constexpr std::string_view kProviderPath = "/auth/v1/provider";
// POST: exchanges a provider's token for a token of the cluster.
inline constexpr std::string_view kExchangePath = "/auth/v1/exchange";
// GET describes the caller's token, and DELETE revokes it if it is from a sign-in.
inline constexpr std::string_view kOwnTokenPath = "/auth/v1/token";
// GET: the provider's URL at which a browser starts the code flow.
inline constexpr std::string_view kAuthorizationEndpointPath = "/auth/v1/authorization-endpoint";
// POST stores the caller's token in a browser's cookie, and DELETE removes that.
inline constexpr std::string_view kSessionPath = "/auth/v1/session";

}  // namespace weir::wire
