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

}  // namespace weir::wire
