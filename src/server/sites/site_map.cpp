#include "server/sites/site_map.h"

#include <algorithm>

namespace weir::server {
namespace {

const proto::Site* find_first_site(const replication::SiteIndex& index,
                                   std::span<const net::IpAddress> addresses) {
  for (const net::IpAddress& address : addresses) {
    if (const proto::Site* site = index.find_site(address)) {
      return site;
    }
  }
  return nullptr;
}

}  // namespace

SiteMap::SiteMap(std::vector<proto::Site> sites, const replication::Member& self,
                 std::vector<replication::Member> members, const Addresses& addresses)
    : members_(std::move(members)), has_sites_(!sites.empty()), own_name_(self.name) {
  const replication::SiteIndex index(std::move(sites));
  const auto add_node = [&](const replication::Member& node) -> const proto::Site* {
    const auto entry = addresses.find(node.url);
    if (entry == addresses.end()) {
      return nullptr;
    }
    const proto::Site* site = find_first_site(index, entry->second);
    site_names_[node.name] = site == nullptr ? "" : site->name();
    return site;
  };
  std::ranges::for_each(members_, add_node);
  if (const proto::Site* site = add_node(self)) {
    own_site_ = *site;
    is_remote_ = std::ranges::none_of(members_, [&](const replication::Member& node) {
      return node.role == replication::Role::voter && is_in_own_site(node);
    });
  }
}

bool SiteMap::is_in_own_site(const replication::Member& node) const {
  const auto own = site_names_.find(own_name_);
  const auto other = site_names_.find(node.name);
  return !has_sites_ ||
         (own != site_names_.end() && other != site_names_.end() && own->second == other->second);
}

std::vector<std::string> SiteMap::list_preferred_urls(std::string_view site_name) const {
  std::vector<std::string> urls;
  bool has_other_node = false;
  for (const replication::Member& node : members_) {
    if (node.phase != replication::MemberPhase::active) {
      continue;
    }
    const auto entry = site_names_.find(node.name);
    if (entry != site_names_.end() && entry->second == site_name) {
      urls.push_back(node.url);
    } else {
      has_other_node = true;
    }
  }
  return has_other_node ? urls : std::vector<std::string>();
}

}  // namespace weir::server
