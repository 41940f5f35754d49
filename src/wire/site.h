// How a client learns its site (docs/internals/swarm.md).

#pragma once

#include <string_view>

namespace weir::wire {

// In each response to a client that is in a site: the site's name.
inline constexpr std::string_view kSiteHeader = "Weir-Site";
// In the node list for such a client, if some nodes are in its site and others are not: the URLs of
// up to kMaxSiteNodeCount of the former, separated by spaces.
inline constexpr std::string_view kSiteNodesHeader = "Weir-Site-Nodes";
inline constexpr size_t kMaxSiteNodeCount = 64;
// In a response, while the client should use the hosts of that site: the client's address, as the
// node or a trusted proxy has observed it.
inline constexpr std::string_view kUsePeersHeader = "Weir-Use-Peers";

}  // namespace weir::wire
