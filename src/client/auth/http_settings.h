#pragma once

#include "client/store/config.h"
#include "net/http_client.h"

namespace weir::client {

// The repository and the remote that a URL belongs to. Both may be empty.
struct UrlOwner {
  Path git_dir;
  std::string remote_name;
  bool is_cluster = false;  // A cluster has answered the repository at this URL before.
};

struct HttpSettings {
  net::HttpClientOptions client;
  bool follows_redirects = true;
};

// Returns the settings with which stock Git would reach `url`: credentials, http.* keys, the
// variables that override them, and remote.NAME.proxy. docs/users/connections.md lists them. Throws
// invalid_input, naming the key, for a setting that is invalid or unsupported.
HttpSettings load_http_settings(std::string_view url, const Config& config,
                                const UrlOwner& owner = {});

}  // namespace weir::client
