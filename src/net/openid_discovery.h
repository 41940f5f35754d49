// OpenID Connect Discovery 1.0, which tells a node and a client where a provider's endpoints are,
// and the form of the requests to them.

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "net/http_client.h"

namespace weir::net {

struct ProviderEndpoints {
  std::string keys_url;
  // These are empty if the provider has no such endpoint.
  std::string token_url;
  std::string device_authorization_url;
  std::string revocation_url;
  std::string authorization_url;
};

// Returns `url`. Throws invalid_input unless it is https, or http on loopback.
std::string check_secure_url(std::string url);

// A request with the timeouts and the size limit for a provider.
ClientRequest make_provider_request(std::string url, std::stop_token stop_token = {});

using FormFields = std::initializer_list<std::pair<std::string_view, std::string_view>>;

// Returns a query, or a body of the type application/x-www-form-urlencoded.
std::string encode_form(FormFields fields);

// Returns the response's JSON, which has the field "error" if it is a refusal (RFC 6749, section
// 5.2). Throws unavailable for any other failure.
nlohmann::json post_provider_form(HttpClient& client, const std::string& url, FormFields fields,
                                  std::stop_token stop_token = {});
// Throws unauthenticated if `response` is a refusal.
void check_no_refusal(const nlohmann::json& response);

// Throws invalid_input unless `document` is the metadata of `issuer`, with secure endpoints only.
ProviderEndpoints parse_provider_endpoints(const std::string& issuer, std::string_view document);

ProviderEndpoints fetch_provider_endpoints(HttpClient& client, const std::string& issuer,
                                           std::stop_token stop_token = {});

}  // namespace weir::net
