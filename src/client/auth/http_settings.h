#pragma once

#include "client/store/config.h"
#include "net/http_client.h"

namespace weir::client {

// Returns the settings with which stock Git would reach `url`: its credentials, http.sslCAInfo or
// GIT_SSL_CAINFO, http.extraHeader, and http.proxy or the proxy variables. The keys may be scoped
// to a URL prefix, as in http.https://weir.example.com/.sslCAInfo; the longest prefix wins.
net::HttpClientOptions load_http_settings(std::string_view url, const Config& config);

}  // namespace weir::client
