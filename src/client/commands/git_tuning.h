// The settings of a new workspace that make Git's commands follow the profile and the edits.

#pragma once

#include "client/commands/clone.h"

namespace weir::client {

// Throws invalid_input if `options` need a later Git than the installed one.
void check_git_version(const CloneOptions& options);

// Chooses the version of the index and whether it is sparse, before the first checkout.
void configure_index_format(const GitDirectory& directory, const CloneOptions& options,
                            const Config& user_config);

// After it: turns on the file monitor of a large workspace, and says if a later Git would be much
// faster. It does nothing for a mount, which has its own monitor, or for a build agent.
void tune_large_workspace(const LocalRepository& repository, const CloneOptions& options,
                          Progress& progress);

}  // namespace weir::client
