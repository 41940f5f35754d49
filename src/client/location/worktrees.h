#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// The other worktrees of the repository, including the main one, that Git can open at their
// recorded paths. So it omits a deleted one, and a main one whose separate Git directory does not
// name it.
std::vector<GitDirectory> list_other_worktrees(const GitDirectory& directory);

// Whether another worktree would survive the removal of all untracked files of `directory`. One
// whose .git is damaged counts, since it can be repaired.
bool has_external_worktree(const GitDirectory& directory);

}  // namespace weir::client
