#pragma once

#include "net/ip_network.h"

namespace weir::server {

// Returns the address of the client behind `peer_address`. While an address is in
// `trusted_proxies`, the next one is taken from the end of `forwarded_for`, the value of the header
// X-Forwarded-For. Returns nullopt if that address is malformed.
std::optional<net::IpAddress> find_client_address(const std::optional<net::IpAddress>& peer_address,
                                                  std::string_view forwarded_for,
                                                  std::span<const net::IpNetwork> trusted_proxies);

}  // namespace weir::server
