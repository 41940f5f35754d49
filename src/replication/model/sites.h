// Sites: named sets of networks. No address is in two networks.

#pragma once

#include <map>

#include "net/ip_network.h"
#include "replication/model/sites.pb.h"
#include "replication/state/command.h"

namespace weir::replication {

inline constexpr size_t kMaxSiteNameBytes = 64;
inline constexpr size_t kMaxSiteNetworkCount = 4096;  // Of all sites together.

// In bytewise order of the names.
std::vector<proto::Site> list_sites(const State& state);
// Differs after each change of a site. It is 0 before the first.
uint64_t get_site_version(const State& state);

// For commands. Throws as the addition of `site` by ChangeSite does.
void restore_site(State& state, const proto::Site& site);

// Finds the site of an address in logarithmic time. Const methods are thread-safe.
class SiteIndex {
 public:
  // Throws invalid_input for a malformed network, conflict for two that overlap, and
  // limit_exceeded for more than kMaxSiteNetworkCount.
  explicit SiteIndex(std::vector<proto::Site> sites);

  // Returns null if `address` is in no site. The result lives as long as this object.
  const proto::Site* find_site(const net::IpAddress& address) const;

 private:
  void add_network(const net::IpNetwork& network, size_t site_index);

  std::vector<proto::Site> sites_;
  std::map<net::IpNetwork, size_t> site_indexes_by_network_;
};

// Returns the site as it is afterwards, or as it was before its removal. Throws what SiteIndex
// throws, invalid_input for a bad name or no network, conflict for the addition of a site that
// exists, and not_found for another change of one that does not.
struct ChangeSite {
  static constexpr std::string_view kName = "change_site";
  static constexpr FormatLevel kFormatLevel = 6;

  proto::SiteChange change;

  proto::Site apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.change); }
};

}  // namespace weir::replication
