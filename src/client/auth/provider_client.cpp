#include "client/auth/provider_client.h"

#include <algorithm>
#include <thread>

#include "client/auth/http_settings.h"
#include "net/address.h"
#include "net/openid_discovery.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::client {
namespace {

using net::check_no_refusal;
using std::chrono::seconds;

// RFC 8628, section 3.5.
constexpr seconds kDefaultPollInterval{5};
constexpr seconds kPollIntervalIncrease{5};
constexpr seconds kMaxDeviceCodeLifetime = std::chrono::minutes(30);

net::HttpClientOptions load_provider_options(const Config& config, const std::string& url) {
  net::HttpClientOptions options = load_http_settings(url, config).client;
  // Both may hold the credentials of a Git server.
  options.authenticator = nullptr;
  options.headers = {};
  return options;
}

net::ProviderEndpoints discover_endpoints(const Config& config, const std::string& issuer) {
  try {
    net::HttpClient client(load_provider_options(config, issuer));
    return fetch_provider_endpoints(client, issuer);
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot read the metadata of the identity provider {}: {}",
                quote_text(issuer), error.what());
  }
}

nlohmann::json post_form(const Config& config, const std::string& url, net::FormFields fields) {
  net::HttpClient client(load_provider_options(config, url));
  return post_provider_form(client, url, fields);
}

std::string get_origin(const std::string& url) {
  return net::Url::parse(url.substr(0, url.find('?'))).get_origin();
}

// Otherwise a foreign issuer could list the genuine provider's device flow, and its own
// authorization endpoint for check_server_registered().
void check_endpoint_origins(const std::string& issuer, const net::ProviderEndpoints& endpoints) {
  for (const std::string& url :
       {endpoints.authorization_url, endpoints.device_authorization_url, endpoints.token_url}) {
    if (url.empty()) {
      throw Error(ErrorCode::invalid_input,
                  "the identity provider {} does not offer both the device flow and the code flow",
                  quote_text(issuer));
    }
    if (get_origin(url) != get_origin(issuer)) {
      throw Error(ErrorCode::permission_denied,
                  "the identity provider {} lists the endpoint {}, which has another origin",
                  quote_text(issuer), quote_text(url));
    }
  }
}

// The server receives ID tokens, and could replay them at any cluster that has their client. So the
// provider must confirm that the server belongs to the client. It redirects a request that it may
// not answer with a page to `redirect_uri` only if that is registered (OpenID Connect Core 1.0,
// section 3.1.2.6).
void check_server_registered(const Config& config, const ProviderRegistration& registration,
                             const std::string& authorization_url, const std::string& base_url) {
  // As a browser spells it, without the default port.
  const net::Url server = net::Url::parse(base_url);
  const std::string redirect_uri =
      fmt::format("{}://{}{}/", server.scheme, server.get_authority(), server.path);
  net::ClientRequest request = net::make_provider_request(
      authorization_url + (authorization_url.find('?') == std::string::npos ? '?' : '&') +
      net::encode_form({{"client_id", registration.client_id},
                        {"redirect_uri", redirect_uri},
                        {"response_type", "code"},
                        {"scope", "openid"},
                        {"prompt", "none"}}));
  request.is_error_status_accepted = true;
  const net::ClientResponse response =
      net::HttpClient(load_provider_options(config, authorization_url)).send(request);
  if (response.status / 100 == 5 ||
      response.status == net::get_http_status(ErrorCode::overloaded)) {
    throw Error(ErrorCode::unavailable, "the identity provider at {} answers HTTP status {}",
                quote_text(authorization_url), response.status);
  }
  const std::string_view location = response.headers.find("Location").value_or("");
  if (response.status / 100 != 3 || location.substr(0, location.find('?')) != redirect_uri) {
    throw Error(ErrorCode::permission_denied,
                "the identity provider {} does not confirm that {} belongs to the client {}, so "
                "that server gets no token. If it is your cluster, its administrator must register "
                "that URL as a redirect URI of the client",
                quote_text(registration.issuer), redirect_uri, quote_text(registration.client_id));
  }
}

seconds get_duration_field(const nlohmann::json& response, const char* name, seconds fallback) {
  const auto field = response.find(name);
  return field != response.end() && field->is_number_unsigned()
             ? seconds(std::clamp<uint64_t>(*field, 1, kMaxDeviceCodeLifetime.count()))
             : fallback;
}

// Returns the ID token.
std::string accept_tokens(const nlohmann::json& response, proto::RefreshGrant& grant) {
  check_no_refusal(response);
  if (std::string token = get_json_string(response, "refresh_token"); !token.empty()) {
    grant.set_refresh_token(std::move(token));
  }
  return get_json_string(response, "id_token");
}

nlohmann::json poll_for_tokens(const Config& config, const proto::RefreshGrant& grant,
                               const nlohmann::json& authorization) {
  const seconds lifetime = get_duration_field(authorization, "expires_in", kMaxDeviceCodeLifetime);
  const Deadline deadline = get_deadline_after(lifetime);
  seconds interval = get_duration_field(authorization, "interval", kDefaultPollInterval);
  std::string last_failure;
  while (Clock::now() < deadline) {
    std::this_thread::sleep_for(interval);
    try {
      nlohmann::json response =
          post_form(config, grant.token_url(),
                    {{"grant_type", "urn:ietf:params:oauth:grant-type:device_code"},
                     {"device_code", get_json_string(authorization, "device_code")},
                     {"client_id", grant.client_id()}});
      const std::string code = get_json_string(response, "error");
      if (code != "authorization_pending" && code != "slow_down") {
        return response;
      }
      interval += code == "slow_down" ? kPollIntervalIncrease : seconds(0);
      last_failure.clear();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::unavailable) {
        throw;
      }
      interval += kPollIntervalIncrease;
      last_failure = fmt::format(": {}", error.what());
    }
  }
  throw Error(ErrorCode::unauthenticated, "the sign-in was not confirmed within {}{}",
              format_duration(lifetime), last_failure);
}

}  // namespace

std::string run_device_flow(const Config& config, const ProviderRegistration& registration,
                            const std::string& base_url,
                            absl::FunctionRef<void(const DevicePrompt&)> show_prompt,
                            proto::RefreshGrant& grant) {
  const net::ProviderEndpoints endpoints = discover_endpoints(config, registration.issuer);
  check_endpoint_origins(registration.issuer, endpoints);
  check_server_registered(config, registration, endpoints.authorization_url, base_url);
  const nlohmann::json authorization =
      post_form(config, endpoints.device_authorization_url,
                {{"client_id", registration.client_id}, {"scope", registration.scopes}});
  check_no_refusal(authorization);
  DevicePrompt prompt{get_json_string(authorization, "verification_uri_complete"),
                      get_json_string(authorization, "user_code"), registration.issuer};
  if (prompt.url.empty()) {
    prompt.url = get_json_string(authorization, "verification_uri");
  }
  if (prompt.url.empty() || prompt.user_code.empty()) {
    throw Error(ErrorCode::invalid_input,
                "the identity provider {} has sent no verification_uri or no user_code",
                quote_text(registration.issuer));
  }
  show_prompt(prompt);
  grant.set_token_url(endpoints.token_url);
  grant.set_revocation_url(endpoints.revocation_url);
  grant.set_client_id(registration.client_id);
  const nlohmann::json response = poll_for_tokens(config, grant, authorization);
  // A refresh must not ask for more than was granted.
  const std::string granted_scopes = get_json_string(response, "scope");
  grant.set_scopes(granted_scopes.empty() ? registration.scopes : granted_scopes);
  return accept_tokens(response, grant);
}

std::string refresh_id_token(const Config& config, proto::RefreshGrant& grant) {
  if (grant.refresh_token().empty()) {
    throw Error(ErrorCode::unauthenticated, "the identity provider has issued no refresh token");
  }
  return accept_tokens(post_form(config, grant.token_url(),
                                 {{"grant_type", "refresh_token"},
                                  {"refresh_token", grant.refresh_token()},
                                  {"client_id", grant.client_id()},
                                  {"scope", grant.scopes()}}),
                       grant);
}

void revoke_refresh_token(const Config& config, const proto::RefreshGrant& grant) {
  if (!grant.refresh_token().empty() && !grant.revocation_url().empty()) {
    check_no_refusal(post_form(config, grant.revocation_url(),
                               {{"token", grant.refresh_token()},
                                {"token_type_hint", "refresh_token"},
                                {"client_id", grant.client_id()}}));
  }
}

}  // namespace weir::client
