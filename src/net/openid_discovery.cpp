#include "net/openid_discovery.h"

#include "net/address.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr std::chrono::seconds kProviderTimeout{10};
constexpr std::chrono::seconds kProviderConnectTimeout{5};

}  // namespace

std::string check_secure_url(std::string url) {
  if (const Url parsed = Url::parse(url.substr(0, url.find('?')));
      parsed.scheme != "https" && !parsed.address.is_loopback()) {
    throw Error(ErrorCode::invalid_input, "{} is not an https URL, and a sign-in requires one",
                quote_text(strip_credentials(url)));
  }
  return url;
}

ClientRequest make_provider_request(std::string url, std::stop_token stop_token) {
  return {.url = std::move(url),
          .headers = {{"Accept", kJsonContentType}},
          .connect_timeout = kProviderConnectTimeout,
          .deadline = get_deadline_after(kProviderTimeout),
          .stop_token = std::move(stop_token),
          .max_response_bytes = kMebibyte};
}

std::string encode_form(FormFields fields) {
  std::string text;
  for (const auto& [name, value] : fields) {
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, encode_url_component(value));
  }
  return text;
}

nlohmann::json post_provider_form(HttpClient& client, const std::string& url, FormFields fields,
                                  std::stop_token stop_token) {
  const std::string body = encode_form(fields);
  ClientRequest request = make_provider_request(url, std::move(stop_token));
  request.method = "POST";
  request.headers.set("Content-Type", "application/x-www-form-urlencoded");
  request.body = body;
  request.is_error_status_accepted = true;
  ClientResponse response;
  try {
    response = client.send(request);
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot reach the identity provider: {}", error.what());
  }
  nlohmann::json result = parse_json(response.body);
  const bool is_refusal = response.status / 100 == 4 &&
                          response.status != get_http_status(ErrorCode::overloaded) &&
                          !get_json_string(result, "error").empty();
  if (response.status / 100 != 2 && !is_refusal) {
    throw Error(ErrorCode::unavailable, "the identity provider at {} answers HTTP status {}: {}",
                quote_text(url), response.status, quote_text(response.body));
  }
  return result;
}

void check_no_refusal(const nlohmann::json& response) {
  if (const std::string code = get_json_string(response, "error"); !code.empty()) {
    throw Error(ErrorCode::unauthenticated, "the identity provider refuses with {}: {}",
                quote_text(code), escape_text(get_json_string(response, "error_description")));
  }
}

ProviderEndpoints parse_provider_endpoints(const std::string& issuer, std::string_view document) {
  const nlohmann::json metadata = parse_json(document);
  if (const std::string stated_issuer = get_json_string(metadata, "issuer");
      stated_issuer != issuer) {
    throw Error(ErrorCode::invalid_input, "the provider at {} states the issuer {}",
                quote_text(issuer), quote_text(stated_issuer));
  }
  const auto get_url = [&](const char* name) {
    const std::string url = get_json_string(metadata, name);
    return url.empty() ? url : check_secure_url(url);
  };
  ProviderEndpoints endpoints{get_url("jwks_uri"), get_url("token_endpoint"),
                              get_url("device_authorization_endpoint"),
                              get_url("revocation_endpoint"), get_url("authorization_endpoint")};
  if (endpoints.keys_url.empty()) {
    throw Error(ErrorCode::invalid_input, "the provider {} states no jwks_uri", quote_text(issuer));
  }
  return endpoints;
}

ProviderEndpoints fetch_provider_endpoints(HttpClient& client, const std::string& issuer,
                                           std::stop_token stop_token) {
  const std::string url =
      issuer.substr(0, issuer.find_last_not_of('/') + 1) + "/.well-known/openid-configuration";
  return parse_provider_endpoints(
      issuer,
      client.send(make_provider_request(check_secure_url(url), std::move(stop_token))).body);
}

}  // namespace weir::net
