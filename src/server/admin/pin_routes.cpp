#include "server/admin/pin_routes.h"

#include <spdlog/spdlog.h>

#include "replication/model/pins.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Pin;
using replication::Replica;

void send_pins(net::Response& response, const std::vector<Pin>& pins) {
  nlohmann::json list = nlohmann::json::array();
  for (const Pin& pin : pins) {
    list.push_back({{"identity", pin.owner}, {"object", pin.object_id.to_hex()}});
  }
  send_json(response, {{"pins", list}});
}

void list_pins(Replica& replica, net::Request& request, net::Response& response) {
  const replication::StatePtr state = replica.read_current_state();
  send_pins(response, replication::list_pins(
                          *state, get_repository(*state, request.get_parameter("repository")).id));
}

// Removes the pins that match the body's `identity` and `object`, each of which may be absent.
void remove_pins(Replica& replica, net::Request& request, net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  const std::optional<std::string> identity = find_string_field(body, "identity");
  const std::optional<std::string> object = find_string_field(body, "object");
  const replication::StatePtr state = replica.read_current_state();
  const replication::RepositoryRecord repository =
      get_repository(*state, request.get_parameter("repository"));
  replication::RemoveMatchingPins command;
  command.arguments.set_repository_id(repository.id);
  if (identity) {
    command.arguments.set_owner(*identity);
  }
  if (object) {
    command.arguments.set_object_id(
        Bytes(git::ObjectId::parse_hex(repository.hash_algorithm, *object).get_bytes()));
  }
  const std::vector<Pin> pins = list_matching_pins(*state, command.arguments);
  if (!pins.empty()) {
    replica.submit(command);
  }
  spdlog::info("{} removed {} pins of repository {}", quote_text(request.identity), pins.size(),
               repository.name);
  send_pins(response, pins);
}

}  // namespace

void register_pin_routes(Router& router, Replica& replica) {
  const std::string path = "/admin/v1/repositories/{repository}/pins";
  router.add_route({"GET", path, Access::admin, std::bind_front(list_pins, std::ref(replica))});
  router.add_route(
      {"DELETE", path, Access::admin, std::bind_front(remove_pins, std::ref(replica))});
}

}  // namespace weir::server
