#include "server/admin/sign_in_routes.h"

#include <spdlog/spdlog.h>

#include "replication/model/groups.h"
#include "server/admin/grants.h"
#include "server/auth/token_text.h"
#include "server/http/browser_session.h"
#include "server/http/credentials.h"
#include "server/http/json_body.h"
#include "util/text.h"
#include "wire/sign_in.h"

namespace weir::server {
namespace {

using replication::Replica;

nlohmann::json describe_token_rights(const replication::State& state,
                                     const replication::Token& token) {
  const std::vector<std::string> groups = list_groups_of_token(state, token);
  std::vector<replication::Grant> grants = token.grants;
  for (const std::string& name : groups) {
    std::ranges::move(replication::list_grants(get_group(state, name)), std::back_inserter(grants));
  }
  // Only the highest scope on each repository counts.
  std::ranges::sort(grants, [](const replication::Grant& left, const replication::Grant& right) {
    return left.repository_id != right.repository_id ? left.repository_id < right.repository_id
                                                     : !includes_scope(right.scope, left.scope);
  });
  grants.erase(std::ranges::unique(grants, {}, &replication::Grant::repository_id).begin(),
               grants.end());
  return {{"identity", token.identity},
          {"token_id", token.id},
          {"expiry_unix_time", token.expiry_unix_time},
          {"is_from_sign_in", token.is_from_sign_in},
          {"groups", groups},
          {"grants", describe_grants(state, grants)}};
}

void send_provider(const SignInOptions& options, net::Request& /*request*/,
                   net::Response& response) {
  if (options.issuer.empty()) {
    throw Error(ErrorCode::invalid_input,
                "this cluster has no identity provider (sign_in.issuer); ask its administrator for "
                "a token");
  }
  send_json(
      response,
      {{"issuer", options.issuer}, {"client_id", options.client_id}, {"scopes", options.scopes}});
}

void send_authorization_endpoint(TokenExchange& exchange, net::Request& /*request*/,
                                 net::Response& response) {
  send_json(response, {{"url", exchange.get_user_endpoints().authorization_url}});
}

void exchange_token(Replica& replica, TokenExchange& exchange, net::Request& request,
                    net::Response& response) {
  const nlohmann::json body = read_json_object(request, 2 * SignedToken::kMaxBytes);
  const IssuedToken issued = exchange.exchange_token(
      body.contains("code") ? exchange.redeem_code(get_string_field(body, "code"),
                                                   get_string_field(body, "code_verifier"),
                                                   get_string_field(body, "redirect_uri"))
                            : get_string_field(body, "provider_token"));
  nlohmann::json result = describe_token_rights(*replica.get_state(), issued.token);
  result["token"] = issued.text;
  // The client's clock may be wrong.
  result["lifetime_seconds"] =
      static_cast<int64_t>(issued.token.expiry_unix_time) - replica.get_unix_time();
  for (const replication::Member& voter : replica.get_membership().list_voters()) {
    result["voter_urls"].push_back(voter.url);
  }
  response.headers.set("Cache-Control", "no-store");
  send_json(response, result);
}

void describe_own_token(Replica& replica, net::Request& request, net::Response& response) {
  const replication::StatePtr state = replica.read_current_state();
  const auto token = find_token_by_text(*state, parse_credentials(request.headers).secret);
  // A node's certificate, or a cluster without authentication, needs no token.
  send_json(response, token ? describe_token_rights(*state, *token)
                            : nlohmann::json{{"identity", request.identity}});
}

void revoke_own_token(Replica& replica, net::Request& request, net::Response& response) {
  const auto token =
      find_token_by_text(*replica.get_state(), parse_credentials(request.headers).secret);
  // A whole fleet may share any other token.
  if (!token || !token->is_from_sign_in) {
    throw Error(ErrorCode::invalid_input,
                "this token is not from a sign-in, so only an administrator can revoke it");
  }
  replica.submit(replication::RevokeToken{token->id});
  spdlog::info("{} signed out, which revoked token {}", quote_text(request.identity), token->id);
  send_json(response, {{"token_id", token->id}});
}

void start_session(Replica& replica, net::Request& request, net::Response& response) {
  const std::string text = parse_credentials(request.headers).secret;
  if (!find_token_by_text(*replica.get_state(), text)) {
    throw Error(ErrorCode::invalid_input, "a session needs a token");
  }
  set_session_cookie(text, response.headers);
  response.headers.set("Cache-Control", "no-store");
}

void end_session(net::Request& /*request*/, net::Response& response) {
  clear_session_cookie(response.headers);
  // The browser's disk has cached files of repositories.
  response.headers.set("Clear-Site-Data", R"("cache")");
}

}  // namespace

void register_sign_in_routes(Router& router, Replica& replica, TokenExchange& exchange) {
  const auto add_route = [&](std::string method, std::string_view path, Access access,
                             Placement placement, net::Handler handler) {
    router.add_route({.method = std::move(method),
                      .pattern = std::string(path),
                      .access = access,
                      .handler = std::move(handler),
                      .placement = placement});
  };
  add_route("GET", wire::kProviderPath, Access::anyone, Placement::voter,
            std::bind_front(send_provider, std::cref(exchange.get_options())));
  add_route("GET", wire::kAuthorizationEndpointPath, Access::anyone, Placement::voter,
            std::bind_front(send_authorization_endpoint, std::ref(exchange)));
  add_route("POST", wire::kSessionPath, Access::user, Placement::any_node,
            std::bind_front(start_session, std::ref(replica)));
  add_route("DELETE", wire::kSessionPath, Access::anyone, Placement::any_node, end_session);
  add_route("POST", wire::kExchangePath, Access::anyone, Placement::voter,
            std::bind_front(exchange_token, std::ref(replica), std::ref(exchange)));
  add_route("GET", wire::kOwnTokenPath, Access::user, Placement::any_node,
            std::bind_front(describe_own_token, std::ref(replica)));
  add_route("DELETE", wire::kOwnTokenPath, Access::user, Placement::voter,
            std::bind_front(revoke_own_token, std::ref(replica)));
}

}  // namespace weir::server
