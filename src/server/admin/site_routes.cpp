#include "server/admin/site_routes.h"

#include <spdlog/spdlog.h>

#include "replication/model/sites.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

nlohmann::json describe_site(const proto::Site& site) {
  nlohmann::json description = {
      {"name", site.name()},
      {"networks", std::vector(site.networks().begin(), site.networks().end())},
      {"peers", site.allows_peers()}};
  if (site.offline_read_ms() > 0) {
    description["offline_reads"] = format_duration(Milliseconds(site.offline_read_ms()));
  }
  return description;
}

// Reads the optional fields `networks`, `peers` and `offline_reads`.
void parse_change(const nlohmann::json& body, proto::SiteChange& change) {
  for (const std::string& network : get_string_list_field(body, "networks")) {
    change.add_networks(network);
  }
  if (const std::optional<std::string> duration = find_string_field(body, "offline_reads")) {
    change.set_offline_read_ms(parse_duration(*duration).count());
  }
  if (const nlohmann::json peers = body.value("peers", nlohmann::json()); peers.is_boolean()) {
    change.set_allows_peers(peers.get<bool>());
  } else if (!peers.is_null()) {
    throw Error(ErrorCode::invalid_input, "the field 'peers' is {}; expected true or false",
                quote_text(peers.dump()));
  }
}

void change_site(replication::Replica& replica, proto::SiteChange::Kind kind, net::Request& request,
                 net::Response& response) {
  replication::ChangeSite command;
  command.change.set_name(request.get_parameter("name"));
  command.change.set_kind(kind);
  if (kind != proto::SiteChange::REMOVE) {
    parse_change(read_json_object(request), command.change);
  }
  const nlohmann::json site = describe_site(replica.submit(command));
  spdlog::info("{} {} site {}", quote_text(request.identity),
               kind == proto::SiteChange::REMOVE ? "removed" : "set", site.dump());
  send_json(response, site);
}

}  // namespace

nlohmann::json describe_sites(const replication::State& state) {
  nlohmann::json sites = nlohmann::json::array();
  for (const proto::Site& site : replication::list_sites(state)) {
    sites.push_back(describe_site(site));
  }
  return sites;
}

void register_site_routes(Router& router, replication::Replica& replica) {
  router.add_route({"GET", "/admin/v1/sites", Access::admin,
                    [&replica](net::Request& /*request*/, net::Response& response) {
                      send_json(response,
                                {{"sites", describe_sites(*replica.read_current_state())}});
                    }});
  const auto add_change_route = [&](std::string method, proto::SiteChange::Kind kind) {
    router.add_route({std::move(method), "/admin/v1/sites/{name}", Access::admin,
                      std::bind_front(change_site, std::ref(replica), kind)});
  };
  add_change_route("POST", proto::SiteChange::ADD);
  add_change_route("PUT", proto::SiteChange::SET);
  add_change_route("DELETE", proto::SiteChange::REMOVE);
}

}  // namespace weir::server
