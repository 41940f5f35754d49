#include "server/admin/token_routes.h"

#include <spdlog/spdlog.h>

#include "replication/model/groups.h"
#include "server/admin/grants.h"
#include "server/admin/group_routes.h"
#include "server/admin/user_routes.h"
#include "server/auth/token_text.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Replica;

constexpr const char* kDefaultLifetime = "90d";

nlohmann::json describe_token(const replication::State& state, const replication::Token& token) {
  return {{"id", token.id},
          {"identity", token.identity},
          {"expiry_unix_time", token.expiry_unix_time},
          {"grants", describe_grants(state, token.grants)}};
}

void create_token(Replica& replica, net::Request& request, net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  const auto lifetime = std::chrono::ceil<std::chrono::seconds>(
      parse_duration(find_string_field(body, "lifetime").value_or(kDefaultLifetime)));
  replication::Token token{
      .identity = get_string_field(body, "identity"),
      .expiry_unix_time = static_cast<uint64_t>(replica.get_unix_time() + lifetime.count()),
      .grants = parse_grants(replica, body)};
  const std::string text = generate_token_text(token);
  replica.submit(replication::CreateToken{token});
  spdlog::info("{} created token {} for {}", quote_text(request.identity), token.id,
               quote_text(token.identity));
  nlohmann::json description = describe_token(*replica.get_state(), token);
  description["token"] = text;
  send_json(response, description);
}

void list_tokens(Replica& replica, net::Request& /*request*/, net::Response& response) {
  const replication::StatePtr state = replica.read_current_state();
  nlohmann::json tokens = nlohmann::json::array();
  for (const replication::Token& token : replication::list_tokens(*state)) {
    tokens.push_back(describe_token(*state, token));
  }
  send_json(response, {{"tokens", tokens}});
}

// The id is in the body because paths are logged, and a caller may paste a whole token as the id.
void revoke_token(Replica& replica, net::Request& request, net::Response& response) {
  const std::string text = get_string_field(read_json_object(request), "id");
  const auto token = find_token_by_text(*replica.read_current_state(), text);
  const std::string id = token ? token->id : text;
  replica.submit(replication::RevokeToken{id});
  spdlog::info("{} revoked token {}", quote_text(request.identity), id);
  send_json(response, {{"id", id}});
}

void revoke_identity(Replica& replica, net::Request& request, net::Response& response) {
  replication::RevokeIdentity command;
  command.revocation.set_identity(get_string_field(read_json_object(request), "identity"));
  const std::vector<std::string> ids = replica.submit(command);
  spdlog::info("{} revoked the {} tokens of {}", quote_text(request.identity), ids.size(),
               quote_text(command.revocation.identity()));
  send_json(response, {{"ids", ids}});
}

}  // namespace

void register_token_routes(Router& router, replication::Replica& replica) {
  const auto add_route = [&](std::string method, std::string_view path, auto* handler) {
    router.add_route({std::move(method), fmt::format("/admin/v1/tokens{}", path), Access::admin,
                      std::bind_front(handler, std::ref(replica))});
  };
  add_route("POST", "", create_token);
  add_route("GET", "", list_tokens);
  add_route("POST", "/revoke", revoke_token);
  add_route("POST", "/revoke-identity", revoke_identity);
  register_group_routes(router, replica);
  register_user_routes(router, replica);
}

}  // namespace weir::server
