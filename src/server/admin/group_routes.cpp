#include "server/admin/group_routes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/model/groups.h"
#include "server/admin/grants.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Replica;

nlohmann::json describe_group(const replication::State& state, const proto::Group& group) {
  return {{"name", group.name()},
          {"members", list_group_members(state, group.name())},
          {"grants", describe_grants(state, replication::list_grants(group))}};
}

void list_groups(Replica& replica, net::Request& /*request*/, net::Response& response) {
  const replication::StatePtr state = replica.read_current_state();
  nlohmann::json groups = nlohmann::json::array();
  for (const proto::Group& group : replication::list_groups(*state)) {
    groups.push_back(describe_group(*state, group));
  }
  send_json(response, {{"groups", groups}});
}

// Reads the optional fields added_members, removed_members, grants and revoked_repositories.
void parse_change(Replica& replica, const nlohmann::json& body, proto::GroupChange& change) {
  const replication::StatePtr state = replica.read_current_state();
  for (const std::string& identity : get_string_list_field(body, "added_members")) {
    check_member_identity(*state, identity);
    change.add_added_members(identity);
  }
  for (const std::string& identity : get_string_list_field(body, "removed_members")) {
    change.add_removed_members(identity);
  }
  std::vector<replication::Grant> new_grants = parse_grants(replica, body);
  // ChangeGroup keeps the last grant on each repository, so that must be the highest.
  std::ranges::stable_sort(new_grants, std::not_fn(replication::includes_scope),
                           &replication::Grant::scope);
  for (const replication::Grant& grant : new_grants) {
    proto::GroupGrant& added = *change.add_grants();
    added.set_repository_id(grant.repository_id.value_or(0));
    added.set_scope(static_cast<uint32_t>(grant.scope));
  }
  for (const std::string& name : get_string_list_field(body, "revoked_repositories")) {
    const auto grants = replication::list_grants(get_group(*state, change.name()));
    for (const replication::RepositoryId id : get_granted_repository_ids(*state, grants, name)) {
      change.add_revoked_repository_ids(id);
    }
  }
}

void change_group(Replica& replica, net::Request& request, net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  replication::ChangeGroup command;
  command.change.set_name(request.get_parameter("name"));
  command.change.set_creates_group(request.method == "POST");
  parse_change(replica, body, command.change);
  replica.submit(command);
  spdlog::info("{} changed group {}: {}", quote_text(request.identity),
               quote_text(command.change.name()), quote_text(body.dump()));
  const replication::StatePtr state = replica.get_state();
  send_json(response, describe_group(*state, get_group(*state, command.change.name())));
}

void delete_group(Replica& replica, net::Request& request, net::Response& response) {
  // Below format level 4, the command does not check it.
  check_no_rule_names_group(*replica.read_current_state(), request.get_parameter("name"));
  replication::ChangeGroup command;
  command.change.set_name(request.get_parameter("name"));
  command.change.set_deletes_group(true);
  replica.submit(command);
  spdlog::info("{} deleted group {}", quote_text(request.identity),
               quote_text(command.change.name()));
  send_json(response, {{"name", command.change.name()}});
}

}  // namespace

void register_group_routes(Router& router, Replica& replica) {
  const auto add_route = [&](std::string method, std::string_view path, auto* handler) {
    router.add_route({std::move(method), fmt::format("/admin/v1/groups{}", path), Access::admin,
                      std::bind_front(handler, std::ref(replica))});
  };
  add_route("GET", "", list_groups);
  add_route("POST", "/{name}", change_group);
  add_route("PUT", "/{name}", change_group);
  add_route("DELETE", "/{name}", delete_group);
}

}  // namespace weir::server
