// The configuration of a workspace, which routes its remote through git-remote-weir.

#pragma once

#include "client/store/local_repository.h"
#include "client/transport/progress.h"

namespace weir::client {

// The URL stays as it is, for libgit2, IDEs and git-lfs, which ignore remote.NAME.vcs. If Git does
// not find git-remote-weir on the PATH, an alias runs the one beside this program, or else Git's
// own HTTP transport.
std::vector<ConfigChange> get_workspace_settings(const Config& config,
                                                 std::string_view remote_name);

// Erases the settings of `git gc` that `own_config`, the workspace's own file, has a value for.
// Such a value is the user's choice for this workspace.
void erase_user_settings(const Config& own_config, std::vector<ConfigChange>& settings);

// Gives a workspace of an earlier release the settings that protect local work, and may reload the
// configuration. It does nothing in a clone that was not adopted. A failure, as on a full or
// read-only disk, is only a warning.
void add_missing_settings(LocalRepository& repository, Progress& progress);

// Gives a submodule's repository the workspace's core.fsync, unless it has a value of its own. A
// failure is only a warning.
void inherit_fsync_setting(const Config& workspace_config, const GitDirectory& submodule,
                           Progress& progress);

// Removes what get_workspace_settings() sets for the remote.
ConfigChange get_helper_removal(std::string_view remote_name);

}  // namespace weir::client
