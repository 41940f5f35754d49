#pragma once

#include <mutex>
#include <nlohmann/json.hpp>

#include "net/http_client.h"

namespace weir::cli {

// Calls the routes under /admin/v1/ of one node, with the credentials that Git has for it.
// Each `path` is relative to that prefix. Thread-safe once `url` is set.
class AdminClient {
 public:
  std::string url;

  // Sends `body` unless it is null, and returns the response. It waits as long as the node works.
  nlohmann::json call(std::string method, std::string_view path,
                      const nlohmann::json& body = nullptr);

  // For bodies that are not JSON.
  net::ClientRequest make_request(std::string method, std::string_view path) const;
  // Never sends a change twice. Unless the node has refused it, a failure is an unknown outcome.
  net::ClientResponse send(net::ClientRequest request);
  net::HttpClient& get_http_client();

 private:
  std::once_flag http_client_created_;
  std::optional<net::HttpClient> http_client_;
};

// Returns "repositories/NAME".
std::string make_repository_path(std::string_view name);

}  // namespace weir::cli
