#include "server/sites/site_service.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "server/sites/client_address.h"
#include "util/text.h"
#include "wire/protocol.h"
#include "wire/site.h"

namespace weir::server {
namespace {

// A client that is further away is taken to be behind a link that each byte should cross once.
constexpr Milliseconds kMaxNearRoundTripTime{15};
// Bounds what one wrong report adds to a counter.
constexpr uint64_t kMaxReportedBytes = 1024 * kGibibyte;

}  // namespace

SiteService::SiteService(const replication::ReplicatedLog& log, const NodeSites& node_sites,
                         std::vector<net::IpNetwork> trusted_proxies, Metrics& metrics)
    : log_(log),
      node_sites_(node_sites),
      trusted_proxies_(std::move(trusted_proxies)),
      metrics_(metrics) {}

std::optional<net::IpAddress> SiteService::find_address(const net::Request& request) const {
  return find_client_address(
      request.peer_address, request.headers.find("X-Forwarded-For").value_or(""), trusted_proxies_);
}

const proto::Site* SiteService::find_site(const std::optional<net::IpAddress>& address) {
  const replication::StatePtr state = log_.get_state();
  if (const uint64_t version = get_site_version(*state); version != site_version_) {
    index_ = replication::SiteIndex(list_sites(*state));
    site_version_ = version;
  }
  return address ? index_.find_site(*address) : nullptr;
}

SiteService::Activity& SiteService::get_activity(const std::string& site_name) {
  if (!activities_by_site_.contains(site_name)) {
    const auto add_counter = [&](const char* source) -> prometheus::Counter& {
      return metrics_.add_counter("weir_site_received_bytes_total",
                                  "Bytes that the clients of a site got from this node, and that "
                                  "they reported to it as received from hosts",
                                  {{"site", site_name}, {"source", source}});
    };
    activities_by_site_.emplace(site_name, Activity{add_counter("node"), add_counter("hosts")});
  }
  return activities_by_site_.at(site_name);
}

std::shared_ptr<prometheus::Counter> SiteService::start_response(const net::Request& request,
                                                                 net::Response& response,
                                                                 bool is_node_busy) {
  const std::optional<net::IpAddress> address = find_address(request);
  const bool is_from_node = request.has_trusted_certificate || !request.edge_name.empty();
  if (!address || is_from_node) {
    return nullptr;
  }
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  const proto::Site* site = find_site(address);
  if (site == nullptr) {
    return is_node_busy ? saturations_.record_request(*address, now) : nullptr;
  }
  Activity& activity = get_activity(site->name());
  response.headers.set(wire::kSiteHeader, site->name());
  if (request.path.ends_with(wire::kNodesEndpoint)) {
    std::vector<std::string> urls = node_sites_.get_map()->list_preferred_urls(site->name());
    urls.resize(std::min(urls.size(), wire::kMaxSiteNodeCount));
    if (!urls.empty()) {
      response.headers.set(wire::kSiteNodesHeader, fmt::to_string(fmt::join(urls, " ")));
    }
  }
  if (site->allows_peers()) {
    if (!request.is_resumed && request.path.ends_with(wire::kHistoryPlanEndpoint)) {
      activity.storms.record_sync_start(now);
    }
    if (is_node_busy || request.round_trip_time > kMaxNearRoundTripTime ||
        activity.storms.is_in_storm(now)) {
      response.headers.set(wire::kUsePeersHeader, address->to_string());
    }
  }
  // `metrics_` owns the counter.
  return {std::shared_ptr<void>(), &activity.node_bytes};
}

void SiteService::check_host(const net::Request& request, std::string_view site_name,
                             std::string_view address) {
  const std::optional<net::IpAddress> observed_address = find_address(request);
  const std::scoped_lock lock(mutex_);
  const proto::Site* site = find_site(observed_address);
  if (site == nullptr || !site->allows_peers() || site->name() != site_name ||
      observed_address != net::IpAddress::try_parse(address)) {
    throw Error(ErrorCode::conflict,
                "the caller at {} is not the host {} of a site {} that allows peers",
                observed_address ? observed_address->to_string() : "an unknown address",
                quote_text(address), quote_text(site_name));
  }
}

void SiteService::record_host_bytes(const net::Request& request, uint64_t byte_count) {
  const std::optional<net::IpAddress> address = find_address(request);
  const std::scoped_lock lock(mutex_);
  if (const proto::Site* site = find_site(address)) {
    get_activity(site->name())
        .host_bytes.Increment(static_cast<double>(std::min(byte_count, kMaxReportedBytes)));
  }
}

nlohmann::json SiteService::describe_traffic() {
  nlohmann::json traffic = nlohmann::json::object();
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, activity] : activities_by_site_) {
    traffic[name] = {{"node_bytes", static_cast<uint64_t>(activity.node_bytes.Value())},
                     {"host_bytes", static_cast<uint64_t>(activity.host_bytes.Value())}};
  }
  return traffic;
}

std::string SiteService::describe_saturation() {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (const Saturation& saturation : saturations_.list_saturations(now)) {
    if (find_site(saturation.network.get_first_address()) == nullptr) {
      return fmt::format(
          "it was saturated for {} s until {} minutes ago, and sent {} to {}, which is in no site. "
          "To let "
          "those hosts serve each other, run 'weir admin site add NAME --network {} --peers'",
          std::chrono::floor<std::chrono::seconds>(saturation.duration).count(),
          std::chrono::floor<std::chrono::minutes>(now - saturation.end_time).count(),
          format_byte_count(saturation.sent_bytes), saturation.network.to_string(),
          saturation.network.to_string());
    }
  }
  return "";
}

}  // namespace weir::server
