#include "server/admin/status_routes.h"

#include "replication/model/backups.h"
#include "replication/model/format_level.h"
#include "replication/model/history.h"
#include "replication/model/offloaded_segments.h"
#include "server/admin/repository_routes.h"
#include "server/admin/site_routes.h"
#include "server/auth/expiring_tokens.h"
#include "server/http/json_body.h"
#include "server/repository/segment_repair.h"
#include "server/tier/routes.h"
#include "server/tier/tier.h"

namespace weir::server {
namespace {

constexpr std::string_view kNodeStatusPath = "/peer/v1/status";
constexpr std::chrono::seconds kPeerTimeout{5};

std::string describe_tier_problem(const StatusRouteParts& parts) {
  if (parts.tier_worker != nullptr) {
    return parts.tier_worker->describe_problems();
  }
  const proto::Tier tier = replication::get_tier(*parts.replica.get_state());
  return !parts.peers.is_edge() && (tier.settings().is_enabled() || tier.segment_count() > 0)
             ? "the configuration has no [object_store] table"
             : "";
}

nlohmann::json describe_self(const StatusRouteParts& parts) {
  const std::optional<std::string> problem = parts.readiness.find_problem();
  const replication::ReplicaStatus status = parts.replica.get_status();
  const SegmentTotals missing =
      parts.peers.is_edge() ? SegmentTotals() : count_missing_segments(parts.repositories);
  return {{"state", problem ? "not_ready" : "ready"},
          {"problem", problem.value_or("")},
          {"version", WEIR_VERSION},
          {"supported_format_level", replication::kSupportedFormatLevel},
          {"history_id", get_history_id(*parts.replica.get_state()).value},
          {"is_leader", status.is_leader},
          {"applied_sequence", status.applied_sequence},
          {"missing_segment_count", missing.count},
          {"missing_bytes", missing.size_bytes},
          {"unreferenced_bytes", parts.cleaner.get_unreferenced_bytes()},
          {"object_store_problem", describe_tier_problem(parts)},
          {"collection_problem", parts.maintainer.describe_problems()},
          {"saturation_problem", parts.sites.describe_saturation()},
          {"activity", parts.describe_activity()},
          {"site_traffic", parts.sites.describe_traffic()},
          {"pending_upload_bytes",
           parts.tier != nullptr ? parts.tier->uploader.get_pending_bytes() : 0},
          {"disk_capacity_bytes", parts.disk.get_capacity_bytes()},
          {"disk_available_bytes", parts.disk.get_available_bytes()}};
}

nlohmann::json fetch_description(const StatusRouteParts& parts, const Peer& peer) {
  net::ClientRequest request = parts.peers.make_request(peer, "GET", kNodeStatusPath);
  request.deadline = get_deadline_after(kPeerTimeout);
  try {
    return nlohmann::json::parse(parts.peers.send(peer, request).body);
  } catch (const std::exception& error) {
    return {{"state", "unreachable"}, {"problem", error.what()}};
  }
}

nlohmann::json describe_member(const StatusRouteParts& parts, const Peer& member) {
  nlohmann::json node = member.name == parts.peers.get_self().name
                            ? describe_self(parts)
                            : fetch_description(parts, member);
  // An id is zero until the node has one. Positions of two histories cannot be compared.
  const uint64_t own_history_id = get_history_id(*parts.replica.get_state()).value;
  const uint64_t history_id = node.value("history_id", uint64_t{0});
  node.erase("history_id");
  if (own_history_id != 0 && history_id != 0 && history_id != own_history_id) {
    node = {
        {"state", "not_ready"},
        {"problem", fmt::format("it is in another history than {}. If 'recover' has run on one "
                                "voter, stop the others now and add them as its output says: what "
                                "they accept until then is lost",
                                parts.peers.get_self().name)}};
  }
  node.update({{"name", member.name},
               {"role", to_string(member.role)},
               {"phase", to_string(member.phase)},
               {"url", member.url}});
  return node;
}

nlohmann::json describe_last_backup(const replication::State& state) {
  const std::optional<proto::BackupRecord> backup = find_last_backup(state);
  return backup ? nlohmann::json(backup->unix_time()) : nlohmann::json();
}

void add_lag(std::vector<nlohmann::json>& nodes) {
  uint64_t last_sequence = 0;
  for (const nlohmann::json& node : nodes) {
    last_sequence = std::max(last_sequence, node.value("applied_sequence", uint64_t{0}));
  }
  for (nlohmann::json& node : nodes) {
    if (node.contains("applied_sequence")) {
      node["lag_entries"] = last_sequence - node["applied_sequence"].get<uint64_t>();
    }
  }
}

// The members that are unreachable or run an older program, while another supports a higher level.
std::vector<std::string> list_format_level_blockers(const std::vector<nlohmann::json>& nodes,
                                                    replication::FormatLevel level) {
  std::vector<std::string> names;
  for (const nlohmann::json& node : nodes) {
    if (node.value("supported_format_level", replication::kFirstFormatLevel) <= level) {
      names.push_back(node.at("name"));
    }
  }
  return names.size() == nodes.size() ? std::vector<std::string>() : names;
}

nlohmann::json describe_expiring_tokens(const replication::State& state) {
  nlohmann::json tokens = nlohmann::json::array();
  for (const ExpiringToken& token : list_expiring_tokens(state, get_unix_time())) {
    tokens.push_back({{"id", token.id},
                      {"identity", token.identity},
                      {"remaining_seconds", token.remaining_seconds},
                      {"is_admin", token.is_admin}});
  }
  return tokens;
}

nlohmann::json describe_sites_with_traffic(const replication::State& state,
                                           const std::vector<nlohmann::json>& nodes) {
  nlohmann::json sites = describe_sites(state);
  for (nlohmann::json& site : sites) {
    for (const char* field : {"node_bytes", "host_bytes"}) {
      const auto path = nlohmann::json::json_pointer("/site_traffic") /
                        site.at("name").get<std::string>() / field;
      uint64_t total_bytes = 0;
      for (const nlohmann::json& node : nodes) {
        total_bytes += node.contains(path) ? node.at(path).get<uint64_t>() : 0;
      }
      site[field] = total_bytes;
    }
  }
  return sites;
}

void send_cluster_status(const StatusRouteParts& parts, net::Request& /*request*/,
                         net::Response& response) {
  const std::vector<Peer> members = parts.replica.get_membership().members;
  std::vector<nlohmann::json> nodes(members.size());
  run_on_threads(members.size(), members.size(),
                 [&](size_t index) { nodes[index] = describe_member(parts, members[index]); });
  add_lag(nodes);
  uint64_t missing_bytes = 0;
  uint64_t pending_bytes = 0;
  for (const nlohmann::json& node : nodes) {
    missing_bytes += node.value("missing_bytes", uint64_t{0});
    pending_bytes = std::max(pending_bytes, node.value("pending_upload_bytes", uint64_t{0}));
  }
  nlohmann::json tier = describe_tier(*parts.replica.get_state());
  tier["pending_bytes"] = pending_bytes;
  const replication::FormatLevel level = get_format_level(*parts.replica.get_state());
  send_json(response, {{"nodes", nodes},
                       {"sites", describe_sites_with_traffic(*parts.replica.get_state(), nodes)},
                       {"object_store", tier},
                       {"expiring_tokens", describe_expiring_tokens(*parts.replica.get_state())},
                       {"format_level", level},
                       {"format_level_held_back_by", list_format_level_blockers(nodes, level)},
                       {"under_replicated_bytes", missing_bytes},
                       {"last_backup_unix_time", describe_last_backup(*parts.replica.get_state())},
                       {"retention_ms", parts.replica.get_retention().count()},
                       {"repositories",
                        describe_repositories(parts.repositories, *parts.replica.get_state())}});
}

void send_routes(const Router& router, net::Request& /*request*/, net::Response& response) {
  nlohmann::json routes = nlohmann::json::array();
  for (const Route& route : router.get_routes()) {
    routes.push_back({{"method", route.method},
                      {"pattern", route.pattern},
                      {"service", route.service},
                      {"access", to_string(route.access)}});
  }
  send_json(response, {{"routes", routes}});
}

}  // namespace

void register_status_routes(Router& router, const StatusRouteParts& parts) {
  router.add_route(
      {"GET", "/admin/v1/routes", Access::admin, std::bind_front(send_routes, std::cref(router))});
  router.add_route(
      {"GET", "/admin/v1/status", Access::admin, std::bind_front(send_cluster_status, parts)});
  router.add_route({"GET", std::string(kNodeStatusPath), Access::peer,
                    [parts](net::Request& /*request*/, net::Response& response) {
                      send_json(response, describe_self(parts));
                    }});
}

}  // namespace weir::server
