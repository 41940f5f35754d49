// The site of each node, which is that of the address in its URL.

#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/model/members.h"
#include "replication/model/sites.h"

namespace weir::server {

// An immutable view for one node. It does no I/O.
class SiteMap {
 public:
  // By the node's URL. A name that has not been resolved is absent.
  using Addresses = absl::flat_hash_map<std::string, std::vector<net::IpAddress>>;

  // A node with several addresses is in the site of the first one that has a site.
  SiteMap(std::vector<proto::Site> sites, const replication::Member& self,
          std::vector<replication::Member> members, const Addresses& addresses);

  const std::optional<proto::Site>& get_own_site() const { return own_site_; }

  // The nodes that are in no site count as one site. While there are sites, a node whose address is
  // unknown is in none of them, and not with those nodes either.
  bool is_in_own_site(const replication::Member& node) const;
  // Whether this node is in a site that has no voter, so that each fill crosses that site's link.
  bool is_remote() const { return is_remote_; }

  // Returns the URLs of the active nodes of a site, or none if no active node is outside it.
  std::vector<std::string> list_preferred_urls(std::string_view site_name) const;

 private:
  const std::vector<replication::Member> members_;
  const bool has_sites_;
  // By the node's name. The value is empty for a node that is in no site.
  absl::flat_hash_map<std::string, std::string> site_names_;
  const std::string own_name_;
  std::optional<proto::Site> own_site_;
  bool is_remote_ = false;
};

}  // namespace weir::server
