// Where hosts may serve each other.

#pragma once

#include "client/host_store/store_directory.h"
#include "client/store/config.h"
#include "net/ip_network.h"

namespace weir::client {

// Hosts that reach each other cheaply.
struct Site {
  std::string name;
  std::vector<net::IpNetwork> networks;

  // False unless `address` is numeric, in its canonical form.
  bool contains(const std::string& address) const;
};

struct SitePosition {
  Site site;
  std::string address;  // This host's.
};

struct SwarmSettings {
  std::vector<Site> sites;
  uint16_t port = 0;                  // 0 selects a free one.
  std::optional<StoreOptions> store;  // For the pieces. Unset if its directory cannot be used.

  // Reads weir.peerNetwork, weir.peerSite, weir.peerPort and the host store's settings.
  // Throws invalid_input.
  static SwarmSettings load(const Config& config);

  // Returns the first site in which this host has an address now.
  std::optional<SitePosition> find_position() const;
};

}  // namespace weir::client
