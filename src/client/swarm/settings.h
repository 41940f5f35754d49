// Where hosts may serve each other.

#pragma once

#include "client/host_store/store_directory.h"
#include "client/store/config.h"
#include "client/transport/site_report.h"
#include "net/ip_network.h"

namespace weir::client {

// Hosts that reach each other cheaply.
struct Site {
  std::string name;
  std::vector<net::IpNetwork> networks;  // Empty for a site that the cluster has declared.

  bool is_declared() const { return networks.empty(); }
  // False unless `address` is numeric, in its canonical form.
  bool contains(const std::string& address) const;
  bool operator==(const Site&) const = default;
};

struct SitePosition {
  Site site;
  std::string address;  // This host's.

  bool operator==(const SitePosition&) const = default;
};

struct SwarmSettings {
  bool allows_peers = true;
  std::vector<Site> sites;  // Unless it is empty, it replaces the cluster's sites.
  uint16_t port = 0;        // 0 selects a free one.
  // Creates the store for the pieces. Returns nullopt if its directory cannot be used.
  std::function<std::optional<StoreOptions>()> prepare_store;

  // Reads weir.peers, weir.peerNetwork, weir.peerSite and weir.peerPort. Throws invalid_input.
  static SwarmSettings load(const Config& config);

  // Whether this host may have a position. It makes no system call.
  bool is_enabled(const SiteReport& report) const;
  // Returns the site in which this host is to serve others now: the first of `sites` in which it
  // has an address, or without those the site of `report`, if that has one of its addresses.
  std::optional<SitePosition> find_position(const SiteReport& report) const;
};

}  // namespace weir::client
