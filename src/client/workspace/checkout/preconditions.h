// States of a repository in which HEAD must not move. Each check throws conflict.

#pragma once

#include "client/store/git_directory.h"
#include "client/workspace/index/index.h"

namespace weir::client {

// Returns "merge", "rebase", "am", "cherry-pick" or "revert" if that Git command has stopped
// midway.
std::optional<std::string> find_operation_in_progress(const GitDirectory& directory);

// The operation would be completed on top of the wrong commit.
void check_no_operation_in_progress(const GitDirectory& directory);

// Moving a branch that another worktree has checked out or is rebasing would leave that worktree
// behind.
void check_branch_unused(const GitDirectory& directory, const std::string& branch);

std::vector<std::string> list_unmerged_paths(const Index& index);
void check_merged(const Index& index);

}  // namespace weir::client
