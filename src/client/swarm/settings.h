// Where hosts may serve each other.

#pragma once

#include "client/host_store/store_directory.h"
#include "client/store/config.h"

namespace weir::client {

// An IPv4 or IPv6 network.
class IpNetwork {
 public:
  // Parses ADDRESS/PREFIX_LENGTH. Throws invalid_input.
  static IpNetwork parse(const std::string& text);

  // False unless `address` is numeric.
  bool contains(const std::string& address) const;

 private:
  Bytes address_;
  size_t prefix_length_ = 0;
};

// Hosts that reach each other cheaply.
struct Site {
  std::string name;
  std::vector<IpNetwork> networks;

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
