#include "client/fetch/remote_nodes.h"

#include "client/auth/token_variable.h"
#include "client/store/remote_url.h"
#include "client/transport/node_directory.h"
#include "util/error.h"

namespace weir::client {

Path get_node_file_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "nodes";
}

std::vector<std::string> list_token_origins(const GitDirectory& directory, const Config& config) {
  if (!has_token_variable()) {
    return {};
  }
  try {
    const std::string url =
        find_remote_url(directory, config, choose_remote_name(config)).value_or("");
    std::vector<std::string> origins = read_remembered_nodes(get_node_file_path(directory), url);
    origins.push_back(url);
    for (std::string& origin : origins) {
      origin = net::Url::parse(origin).get_origin();
    }
    return origins;
  } catch (const Error&) {
    return {};  // The first request reports the cause.
  }
}

}  // namespace weir::client
