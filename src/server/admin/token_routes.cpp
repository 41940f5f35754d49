#include "server/admin/token_routes.h"

#include <spdlog/spdlog.h>

#include "replication/model/repositories.h"
#include "server/auth/token_text.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Replica;

constexpr std::string_view kAllRepositories = "*";
constexpr const char* kDefaultLifetime = "90d";

nlohmann::json describe_token(const replication::State& state, const replication::Token& token) {
  nlohmann::json grants = nlohmann::json::array();
  for (const replication::Grant& grant : token.grants) {
    if (!grant.repository_id) {
      grants.push_back({{"repository", kAllRepositories}, {"scope", to_string(grant.scope)}});
    } else if (const auto repository = find_repository(state, *grant.repository_id)) {
      grants.push_back({{"repository", repository->name}, {"scope", to_string(grant.scope)}});
    }
  }
  return {{"id", token.id},
          {"identity", token.identity},
          {"expiry_unix_time", token.expiry_unix_time},
          {"grants", grants}};
}

std::vector<replication::Grant> parse_grants(const replication::State& state,
                                             const nlohmann::json& body) {
  const nlohmann::json list = body.value("grants", nlohmann::json::array());
  if (!list.is_array()) {
    throw Error(ErrorCode::invalid_input, "field 'grants' is not an array");
  }
  std::vector<replication::Grant> grants;
  for (const nlohmann::json& item : list) {
    replication::Grant& grant = grants.emplace_back();
    grant.scope = replication::parse_scope(get_string_field(item, "scope"));
    if (const std::string name = get_string_field(item, "repository"); name != kAllRepositories) {
      grant.repository_id = get_repository(state, name).id;
    }
  }
  return grants;
}

void create_token(Replica& replica, net::Request& request, net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  const auto lifetime = std::chrono::ceil<std::chrono::seconds>(
      parse_duration(find_string_field(body, "lifetime").value_or(kDefaultLifetime)));
  const replication::StatePtr state = replica.read_current_state();
  replication::Token token{
      .identity = get_string_field(body, "identity"),
      .expiry_unix_time = static_cast<uint64_t>(replica.get_unix_time() + lifetime.count()),
      .grants = parse_grants(*state, body)};
  const std::string text = generate_token_text(token);
  replica.submit(replication::CreateToken{token});
  spdlog::info("{} created token {} for {}", quote_text(request.identity), token.id,
               quote_text(token.identity));
  nlohmann::json description = describe_token(*state, token);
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

}  // namespace

void register_token_routes(Router& router, Services& services) {
  const auto add_route = [&](std::string method, std::string_view path, auto* handler) {
    router.add_route({std::move(method), fmt::format("/admin/v1/tokens{}", path), Access::admin,
                      std::bind_front(handler, std::ref(services.replica))});
  };
  add_route("POST", "", create_token);
  add_route("GET", "", list_tokens);
  add_route("POST", "/revoke", revoke_token);
}

}  // namespace weir::server
