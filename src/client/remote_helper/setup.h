// The configuration of a workspace, which routes its remote through git-remote-weir.

#pragma once

#include "client/store/config.h"

namespace weir::client {

// The URL stays as it is, for libgit2, IDEs and git-lfs, which ignore remote.NAME.vcs. If Git does
// not find git-remote-weir on the PATH, an alias runs the one beside this program, or else Git's
// own HTTP transport.
std::vector<ConfigChange> get_workspace_settings(const Config& config,
                                                 std::string_view remote_name);

// The part of them that makes Git sync the index. Empty if `config` has a value of core.fsync.
std::vector<ConfigChange> get_fsync_settings(const Config& config);

// Removes what get_workspace_settings() sets for the remote.
ConfigChange get_helper_removal(std::string_view remote_name);

}  // namespace weir::client
