#pragma once

#include <string>
#include <vector>

namespace weir::cli {

struct InitOptions {
  std::string directory;
  // Each is NAME=HOST[:PORT].
  std::vector<std::string> voters;
  std::vector<std::string> edges;
  std::vector<std::string> aliases;  // Further host names for these and all later nodes.
  std::string data_directory = "/var/lib/weir";
};

// Writes a certificate authority into `directory`, and a subdirectory for each node with its
// certificate and configuration. If `directory` already has voters, the new nodes are configured to
// join them. Throws invalid_input or conflict before it writes a node.
void init_cluster(const InitOptions& options);

}  // namespace weir::cli
