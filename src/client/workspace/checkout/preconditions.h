// States of a repository in which HEAD must not move. Each function throws conflict.

#pragma once

#include "client/store/git_directory.h"
#include "client/workspace/index/index.h"

namespace weir::client {

// A merge, rebase, cherry-pick or revert would be completed on top of the wrong commit.
void check_no_operation_in_progress(const GitDirectory& directory);

// Moving a branch that another worktree has checked out would leave that worktree behind.
void check_branch_unused(const GitDirectory& directory, const std::string& branch);

void check_merged(const Index& index);

}  // namespace weir::client
