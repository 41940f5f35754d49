#include "server/sites/node_sites.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "net/address.h"

namespace weir::server {
namespace {

constexpr Milliseconds kPollInterval{200};
constexpr std::chrono::seconds kResolutionInterval{60};
constexpr std::chrono::seconds kFailedResolutionInterval{5};

std::string get_host(const replication::Member& node) {
  return net::Url::try_parse(node.url, 0).value_or(net::Url()).address.host;
}

// The result is empty if the resolution fails.
std::vector<net::IpAddress> resolve_host(const std::string& host) {
  boost::asio::io_context context(1);
  boost::system::error_code error;
  std::vector<net::IpAddress> addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "", error)) {
    if (const auto address = net::IpAddress::try_parse(entry.endpoint().address().to_string())) {
      addresses.push_back(*address);
    }
  }
  if (error) {
    spdlog::debug("cannot resolve {} to find its site: {}", host, error.message());
  }
  return addresses;
}

}  // namespace

NodeSites::NodeSites(const replication::ReplicatedLog& log)
    : log_(log),
      task_("node sites", kPollInterval, std::bind_front(&NodeSites::resolve_names, this)) {}

std::shared_ptr<const SiteMap> NodeSites::get_map() const {
  const std::scoped_lock lock(mutex_);
  const replication::StatePtr state = log_.get_state();
  const std::pair versions(get_site_version(*state), log_.get_membership().version);
  if (!map_ || versions != versions_) {
    SiteMap::Addresses addresses = resolved_addresses_;
    for (const replication::Member& node : list_nodes()) {
      if (const auto address = net::IpAddress::try_parse(get_host(node))) {
        addresses[node.url] = {*address};
      }
    }
    map_ = std::make_shared<SiteMap>(list_sites(*state), log_.get_options().self,
                                     log_.get_membership().members, addresses);
    versions_ = versions;
  }
  return map_;
}

// A new edge is not a member yet.
std::vector<replication::Member> NodeSites::list_nodes() const {
  std::vector<replication::Member> nodes = log_.get_membership().members;
  nodes.insert(nodes.begin(), log_.get_options().self);
  return nodes;
}

void NodeSites::resolve_names(const std::stop_token& stop_token) {
  if (get_site_version(*log_.get_state()) == 0) {
    return;
  }
  for (const replication::Member& node : list_nodes()) {
    Deadline& deadline = resolution_deadlines_[node.url];
    if (stop_token.stop_requested() || Clock::now() < deadline) {
      continue;
    }
    std::vector<net::IpAddress> addresses = resolve_host(get_host(node));
    deadline =
        get_deadline_after(addresses.empty() ? kFailedResolutionInterval : kResolutionInterval);
    if (!addresses.empty()) {
      const std::scoped_lock lock(mutex_);
      resolved_addresses_[node.url] = std::move(addresses);
      map_.reset();
    }
  }
}

}  // namespace weir::server
