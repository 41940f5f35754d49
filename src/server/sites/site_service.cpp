#include "server/sites/site_service.h"

#include <nlohmann/json.hpp>

#include "server/http/native_pattern.h"
#include "server/sites/client_address.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/site.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxSiteRequestBytes = kKibibyte;
// Bounds what one wrong report adds to a counter.
constexpr uint64_t kMaxReportedBytes = 1024 * kGibibyte;

}  // namespace

SiteService::SiteService(const replication::ReplicatedLog& log,
                         std::vector<net::IpNetwork> trusted_proxies, Metrics& metrics)
    : log_(log), trusted_proxies_(std::move(trusted_proxies)), metrics_(metrics) {}

void SiteService::register_routes(Router& router) {
  router.add_route({"POST", make_native_pattern(wire::kSiteEndpoint), Access::read,
                    std::bind_front(&SiteService::serve_site, this)});
}

std::optional<net::IpAddress> SiteService::find_address(const net::Request& request) const {
  return find_client_address(
      request.peer_address, request.headers.find("X-Forwarded-For").value_or(""), trusted_proxies_);
}

const replication::SiteIndex& SiteService::get_index() {
  const replication::StatePtr state = log_.get_state();
  if (const uint64_t version = get_site_version(*state); version != site_version_) {
    index_ = replication::SiteIndex(list_sites(*state));
    site_version_ = version;
  }
  return index_;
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
  const proto::Site* site = get_index().find_site(*address);
  if (site == nullptr) {
    return is_node_busy ? saturations_.record_request(*address, now) : nullptr;
  }
  Activity& activity = get_activity(site->name());
  response.headers.set(wire::kSiteHeader, site->name());
  if (site->allows_peers()) {
    if (request.path.ends_with(wire::kHistoryPlanEndpoint)) {
      activity.storms.record_sync_start(now);
    }
    const bool is_advised = is_node_busy || activity.storms.is_in_storm(now);
    response.headers.set(wire::kPeersHeader,
                         is_advised ? wire::kPeersAdvised : wire::kPeersAllowed);
  }
  // `metrics_` owns the counter.
  return {std::shared_ptr<void>(), &activity.node_bytes};
}

void SiteService::serve_site(net::Request& request, net::Response& response) {
  const auto query =
      parse_message<wire::proto::SiteRequest>(request.read_body(kMaxSiteRequestBytes));
  wire::proto::SiteResponse result;
  if (const std::optional<net::IpAddress> address = find_address(request)) {
    result.set_address(address->to_string());
    const std::scoped_lock lock(mutex_);
    if (const proto::Site* site = get_index().find_site(*address)) {
      result.set_name(site->name());
      *result.mutable_networks() = site->networks();
      result.set_allows_peers(site->allows_peers());
      get_activity(site->name())
          .host_bytes.Increment(
              static_cast<double>(std::min(query.host_bytes(), kMaxReportedBytes)));
    }
  }
  response.send(wire::kContentType, result.SerializeAsString());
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
    if (get_index().find_site(saturation.network.get_first_address()) == nullptr) {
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
