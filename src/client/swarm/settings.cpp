#include "client/swarm/settings.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <climits>

#include "client/host_store/host_store.h"
#include "util/c_pointer.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Returns 4 or 16 bytes, or none.
Bytes parse_ip_address(const std::string& text) {
  const bool is_ipv6 = text.find(':') != std::string::npos;
  Bytes bytes(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr), '\0');
  return ::inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.c_str(), bytes.data()) == 1 ? bytes : "";
}

bool get_bit(ByteView bytes, size_t index) {
  return (static_cast<uint8_t>(bytes[index / CHAR_BIT]) & (0x80U >> (index % CHAR_BIT))) != 0;
}

std::vector<std::string> list_own_addresses() {
  ifaddrs* first = nullptr;
  ::getifaddrs(&first);
  const CPointer<ifaddrs, ::freeifaddrs> owner(first);
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> text = {};
    if (entry->ifa_addr != nullptr && (entry->ifa_flags & IFF_UP) != 0 &&
        ::getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), text.data(), text.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0) {
      addresses.emplace_back(text.data());
    }
  }
  return addresses;
}

}  // namespace

IpNetwork IpNetwork::parse(const std::string& text) {
  const size_t slash = text.find('/');
  IpNetwork network;
  network.address_ = parse_ip_address(text.substr(0, slash));
  network.prefix_length_ = parse_unsigned(text.substr(slash + 1)).value_or(SIZE_MAX);
  if (network.address_.empty() || network.prefix_length_ > CHAR_BIT * network.address_.size()) {
    throw Error(ErrorCode::invalid_input,
                "weir.peerNetwork has {}; expected a network such as 10.1.0.0/16",
                quote_text(text));
  }
  return network;
}

bool IpNetwork::contains(const std::string& address) const {
  const Bytes bytes = parse_ip_address(address);
  if (bytes.size() != address_.size()) {
    return false;
  }
  for (size_t index = 0; index < prefix_length_; ++index) {
    if (get_bit(bytes, index) != get_bit(address_, index)) {
      return false;
    }
  }
  return true;
}

bool Site::contains(const std::string& address) const {
  return std::ranges::any_of(networks,
                             [&](const IpNetwork& network) { return network.contains(address); });
}

SwarmSettings SwarmSettings::load(const Config& config) {
  SwarmSettings settings;
  for (const std::string& value : config.get_all("weir.peernetwork")) {
    const std::vector<std::string> words =
        absl::StrSplit(value, absl::ByAnyChar(" \t,"), absl::SkipEmpty());
    if (words.empty()) {
      settings.sites.clear();
      continue;
    }
    Site& site = settings.sites.emplace_back(
        Site{.name = config.get_string("weir.peersite").value_or(words.front())});
    std::ranges::transform(words, std::back_inserter(site.networks), IpNetwork::parse);
  }
  const int64_t port = config.get_integer("weir.peerport").value_or(0);
  if (!std::in_range<uint16_t>(port)) {
    throw Error(ErrorCode::invalid_input, "weir.peerPort is {}; expected 0 to 65535", port);
  }
  settings.port = static_cast<uint16_t>(port);
  settings.store = settings.sites.empty() ? std::nullopt : prepare_host_store(config);
  return settings;
}

std::optional<SitePosition> SwarmSettings::find_position() const {
  const std::vector<std::string> addresses = list_own_addresses();
  for (const Site& site : sites) {
    for (const std::string& address : addresses) {
      if (site.contains(address)) {
        return SitePosition{site, address};
      }
    }
  }
  return std::nullopt;
}

}  // namespace weir::client
