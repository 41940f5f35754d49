// The nodes that a workspace remembers for its remote.

#pragma once

#include "client/store/config.h"

namespace weir::client {

Path get_node_file_path(const GitDirectory& directory);

// Returns the origins that a command with `config` gives WEIR_TOKEN for: that of the remote's URL,
// and those of the nodes that it has listed. Empty unless the variable is set and the URL is valid.
std::vector<std::string> list_token_origins(const GitDirectory& directory, const Config& config);

}  // namespace weir::client
