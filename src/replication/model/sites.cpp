#include "replication/model/sites.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "util/text.h"

namespace weir::replication {
namespace {

constexpr Table<proto::Site> kSites{TableId::sites};
constexpr Table<uint64_t> kSiteVersion{TableId::site_version};

// A name is used unescaped in headers, metric labels and suggested commands.
void check_site_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_.").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxSiteNameBytes || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    throw Error(ErrorCode::invalid_input,
                "the site name {} is not valid; expected an ASCII letter or digit, then up to {} "
                "more of those, '-', '_' or '.'",
                quote_text(name), kMaxSiteNameBytes - 1);
  }
}

}  // namespace

std::vector<proto::Site> list_sites(const State& state) {
  return state.list(kSites.make_key());
}

uint64_t get_site_version(const State& state) {
  return state.find(kSiteVersion.make_key()).value_or(0);
}

void restore_site(State& state, const proto::Site& site) {
  ChangeSite addition;
  addition.change.set_name(site.name());
  *addition.change.mutable_networks() = site.networks();
  addition.apply(state);
  state.put(kSites.make_key(site.name()), site);
}

SiteIndex::SiteIndex(std::vector<proto::Site> sites) : sites_(std::move(sites)) {
  for (size_t site_index = 0; site_index < sites_.size(); ++site_index) {
    for (const std::string& text : sites_[site_index].networks()) {
      add_network(net::IpNetwork::parse(text), site_index);
    }
  }
}

void SiteIndex::add_network(const net::IpNetwork& network, size_t site_index) {
  auto& indexes = site_indexes_by_network_;
  if (indexes.size() == kMaxSiteNetworkCount) {
    throw Error(ErrorCode::limit_exceeded, "the sites would exceed the limit of {} networks",
                kMaxSiteNetworkCount);
  }
  // The networks are disjoint, so `network` overlaps one of them only if it overlaps a neighbour.
  const auto next = indexes.lower_bound(network);
  for (const auto other : {next, next == indexes.begin() ? next : std::prev(next)}) {
    if (other != indexes.end() && other->first.overlaps(network)) {
      throw Error(ErrorCode::conflict, "the network {} of site {} overlaps {} of site {}",
                  network.to_string(), sites_[site_index].name(), other->first.to_string(),
                  sites_[other->second].name());
    }
  }
  indexes.emplace_hint(next, network, site_index);
}

const proto::Site* SiteIndex::find_site(const net::IpAddress& address) const {
  auto entry = site_indexes_by_network_.upper_bound({address, address.get_bit_count()});
  if (entry == site_indexes_by_network_.begin()) {
    return nullptr;
  }
  --entry;
  return entry->first.contains(address) ? &sites_[entry->second] : nullptr;
}

proto::Site ChangeSite::apply(State& state) const {
  check_site_name(change.name());
  const Key<proto::Site> key = kSites.make_key(change.name());
  const std::optional<proto::Site> old_site = state.find(key);
  if (change.kind() == proto::SiteChange::ADD && old_site) {
    throw Error(ErrorCode::conflict, "site {} already exists", change.name());
  }
  if (change.kind() != proto::SiteChange::ADD && !old_site) {
    throw Error(ErrorCode::not_found, "site {} does not exist", change.name());
  }
  state.put(kSiteVersion.make_key(), state.allocate_id());
  state.erase(key);
  proto::Site site = old_site.value_or(proto::Site());
  if (change.kind() == proto::SiteChange::REMOVE) {
    return site;
  }

  site.set_name(change.name());
  if (change.has_allows_peers()) {
    site.set_allows_peers(change.allows_peers());
  }
  if (change.has_offline_read_ms()) {
    site.set_offline_read_ms(change.offline_read_ms());
  }
  if (!change.networks().empty()) {
    site.clear_networks();
  }
  for (const std::string& text : change.networks()) {
    site.add_networks(net::IpNetwork::parse(text).to_string());
  }
  if (site.networks().empty()) {
    throw Error(ErrorCode::invalid_input, "site {} needs at least one network", site.name());
  }
  std::vector<proto::Site> sites = list_sites(state);
  sites.push_back(site);
  const SiteIndex overlap_check(std::move(sites));
  state.put(key, site);
  return site;
}

}  // namespace weir::replication
