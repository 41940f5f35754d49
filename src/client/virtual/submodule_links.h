// Git links a submodule's files and its repository by two relative paths, and in a mount both pass
// through the workspace's parent. The repository's core.worktree therefore has the workspace's
// name, which a rename outdates. The .git file in a copy of the mount would lead to the original;
// the mount prevents that for a new one, but an earlier release did not.

#pragma once

#include "platform/file.h"

namespace weir::client {

// Makes each core.worktree name the mount `work_tree`, and each .git file pass through its
// parent link. `git_dir` is beside `work_tree`. A failure, as on a full disk, is a warning.
void repair_submodule_links(const Path& work_tree, const Path& git_dir);

}  // namespace weir::client
