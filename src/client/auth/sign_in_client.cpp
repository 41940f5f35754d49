#include "client/auth/sign_in_client.h"

#include "client/auth/http_settings.h"
#include "net/openid_discovery.h"
#include "util/json_parser.h"
#include "util/retry.h"
#include "util/text.h"
#include "wire/sign_in.h"
#include "wire/token.h"

namespace weir::client {
namespace {

// Longer than a node waits for a quorum.
constexpr std::chrono::seconds kStallTimeout{15};
// Thousands of jobs may sign in at once.
constexpr std::chrono::seconds kOverloadTimeout{45};
constexpr Milliseconds kFirstRetryDelay{500};
constexpr Milliseconds kMaxRetryDelay{8000};

nlohmann::json call_node(net::HttpClient& client, const std::string& base_url,
                         std::string_view path, net::ClientRequest request) {
  request.url = base_url + std::string(path);
  request.stall_timeout = kStallTimeout;
  request.max_response_bytes = kMebibyte;
  nlohmann::json result;
  try {
    result = parse_json(client.send(request).body);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
  }
  if (!result.is_object()) {
    throw Error(ErrorCode::not_found, "{} is not a Weir node of release 0.6.0 or later", base_url);
  }
  return result;
}

// The settings of `base_url` apply to every node, as those of a remote's URL do.
net::HttpClient make_anonymous_client(const Config& config, const std::string& base_url) {
  net::HttpClientOptions options = load_http_settings(base_url, config).client;
  options.authenticator = nullptr;
  return net::HttpClient(std::move(options));
}

nlohmann::json call_cluster(const Config& config, const proto::StoredLogin& login,
                            std::string_view path, const net::ClientRequest& request) {
  net::HttpClient client = make_anonymous_client(config, login.base_url());
  try {
    return call_node(client, login.base_url(), path, request);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::unavailable && error.get_code() != ErrorCode::overloaded) {
      throw;
    }
    for (const std::string& url : login.voter_urls()) {
      try {
        if (url != login.base_url()) {
          return call_node(client, net::check_secure_url(url), path, request);
        }
      } catch (const Error&) {
        continue;  // Behind a reverse proxy, the voters may be unreachable or untrusted.
      }
    }
    throw;
  }
}

}  // namespace

ProviderRegistration fetch_provider_registration(const Config& config,
                                                 const std::string& base_url) {
  net::HttpClient client = make_anonymous_client(config, base_url);
  const nlohmann::json result = call_node(client, base_url, wire::kProviderPath, {});
  return {get_json_string(result, "issuer"), get_json_string(result, "client_id"),
          get_json_string(result, "scopes")};
}

nlohmann::json exchange_provider_token(const Config& config, const std::string& provider_token,
                                       proto::StoredLogin& login) {
  if (provider_token.empty()) {
    throw Error(ErrorCode::unauthenticated,
                "the identity provider has sent no ID token; sign_in.scopes must include 'openid'");
  }
  const std::string body = nlohmann::json{{"provider_token", provider_token}}.dump(
      -1, ' ', false, nlohmann::json::error_handler_t::replace);
  const int64_t start_time = get_unix_time();
  const net::ClientRequest request{
      .method = "POST", .headers = {{"Content-Type", net::kJsonContentType}}, .body = body};
  nlohmann::json result = retry_on_error(
      {.timeout = kOverloadTimeout, .first_delay = kFirstRetryDelay, .max_delay = kMaxRetryDelay},
      [](const Error& error) { return error.get_code() == ErrorCode::overloaded; },
      [&] { return call_cluster(config, login, wire::kExchangePath, request); });
  const std::string token = get_json_string(result, "token");
  // The token becomes a line of Git's credential protocol.
  if (!token.starts_with(wire::kTokenPrefix) || escape_text(token) != token ||
      !result["lifetime_seconds"].is_number_integer()) {
    throw Error(ErrorCode::invalid_input, "{} has answered a sign-in without a valid token",
                login.base_url());
  }
  const auto lifetime_seconds = result["lifetime_seconds"].get<int32_t>();
  login.set_token(token);
  login.set_expiry_unix_time(start_time + lifetime_seconds);
  // Stock Git keeps one token for a whole command, and the provider may be down for a while.
  login.set_renewal_unix_time(start_time + (lifetime_seconds / 2));
  login.clear_voter_urls();
  for (const nlohmann::json& url : result["voter_urls"]) {
    if (url.is_string()) {
      login.add_voter_urls(url.get<std::string>());
    }
  }
  for (const char* name : {"token", "lifetime_seconds", "voter_urls"}) {
    result.erase(name);
  }
  return result;
}

void revoke_login_token(const Config& config, const proto::StoredLogin& login) {
  try {
    call_cluster(config, login, wire::kOwnTokenPath,
                 {.method = "DELETE", .headers = {{"Authorization", "Bearer " + login.token()}}});
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::unauthenticated) {
      throw;  // Otherwise the token is no longer valid, which is the aim.
    }
  }
}

nlohmann::json describe_own_token(const Config& config, const std::string& url,
                                  const std::string& base_url) {
  net::HttpClient client(load_http_settings(url, config).client);
  return call_node(client, base_url, wire::kOwnTokenPath, {});
}

}  // namespace weir::client
