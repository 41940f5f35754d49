// How a client learns its site.

#pragma once

#include "wire/site.pb.h"

namespace weir::wire {

inline constexpr std::string_view kSiteEndpoint = "site";

// In each response to a client that is in a site: the site's name.
inline constexpr std::string_view kSiteHeader = "Weir-Site";
// In each response to a client whose site allows peers: one of the two values below.
inline constexpr std::string_view kPeersHeader = "Weir-Peers";
inline constexpr std::string_view kPeersAllowed = "allowed";
// The node is busy, or about to be.
inline constexpr std::string_view kPeersAdvised = "advised";

}  // namespace weir::wire
