// The configuration that routes a remote through git-remote-weir.

#pragma once

#include "client/store/config.h"

namespace weir::client {

// The URL stays as it is, for libgit2, IDEs and git-lfs, which ignore remote.NAME.vcs. If Git does
// not find git-remote-weir on the PATH, an alias runs the one beside this program, or else Git's
// own HTTP transport.
std::vector<ConfigChange> get_helper_settings(std::string_view remote_name);

// Removes what get_helper_settings() sets for the remote.
ConfigChange get_helper_removal(std::string_view remote_name);

}  // namespace weir::client
