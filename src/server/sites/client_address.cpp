#include "server/sites/client_address.h"

#include <absl/strings/str_split.h>

#include <vector>

namespace weir::server {

std::optional<net::IpAddress> find_client_address(const std::optional<net::IpAddress>& peer_address,
                                                  std::string_view forwarded_for,
                                                  std::span<const net::IpNetwork> trusted_proxies) {
  std::vector<std::string> hops =
      absl::StrSplit(std::string(forwarded_for), absl::ByAnyChar(", \t"), absl::SkipEmpty());
  std::optional<net::IpAddress> address = peer_address;
  while (address && is_in_any_network(*address, trusted_proxies) && !hops.empty()) {
    address = net::IpAddress::try_parse(hops.back());
    hops.pop_back();
  }
  return address;
}

}  // namespace weir::server
