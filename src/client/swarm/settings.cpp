#include "client/swarm/settings.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/host_store/host_store.h"
#include "platform/network.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

net::IpNetwork parse_peer_network(const std::string& text) {
  const std::optional<net::IpNetwork> network = net::IpNetwork::try_parse(text);
  if (!network) {
    throw Error(ErrorCode::invalid_input,
                "weir.peerNetwork has {}; expected a network such as 10.1.0.0/16",
                quote_text(text));
  }
  return *network;
}

}  // namespace

bool Site::contains(const std::string& address) const {
  const std::optional<net::IpAddress> parsed = net::IpAddress::try_parse(address);
  return parsed && parsed->to_string() == address && is_in_any_network(*parsed, networks);
}

SwarmSettings SwarmSettings::load(const Config& config) {
  SwarmSettings settings{.allows_peers = config.get_bool("weir.peers").value_or(true)};
  for (const std::string& value : config.get_all("weir.peernetwork")) {
    const std::vector<std::string> words =
        absl::StrSplit(value, absl::ByAnyChar(" \t,"), absl::SkipEmpty());
    if (words.empty()) {
      settings.sites.clear();
      continue;
    }
    Site& site = settings.sites.emplace_back(
        Site{.name = config.get_string("weir.peersite").value_or(words.front())});
    std::ranges::transform(words, std::back_inserter(site.networks), parse_peer_network);
  }
  const int64_t port = config.get_integer("weir.peerport").value_or(0);
  if (!std::in_range<uint16_t>(port)) {
    throw Error(ErrorCode::invalid_input, "weir.peerPort is {}; expected 0 to 65535", port);
  }
  settings.port = static_cast<uint16_t>(port);
  settings.prepare_store = [config] { return prepare_host_store(config); };
  return settings;
}

bool SwarmSettings::is_enabled(const SiteReport& report) const {
  return allows_peers && (!sites.empty() || report.peer_address);
}

std::optional<SitePosition> SwarmSettings::find_position(const SiteReport& report) const {
  if (!is_enabled(report)) {
    return std::nullopt;
  }
  const std::vector<std::string> addresses = list_own_addresses();
  if (sites.empty() && std::ranges::count(addresses, report.peer_address) > 0) {
    return SitePosition{{report.name}, report.peer_address.value()};
  }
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
