// States of a repository in which HEAD must not move. Each check throws conflict.

#pragma once

#include "client/store/git_directory.h"
#include "client/workspace/index/encoded_index.h"

namespace weir::client {

// Returns "merge", "rebase", "am", "cherry-pick" or "revert" if that Git command has stopped
// midway.
std::optional<std::string> find_operation_in_progress(const GitDirectory& directory);

// The operation would be completed on top of the wrong commit.
void check_no_operation_in_progress(const GitDirectory& directory);

// Whether any worktree has `branch` checked out, is rebasing it or is bisecting it.
bool is_branch_in_use(const GitDirectory& directory, const std::string& branch);

// Moving a branch that another worktree has checked out, is rebasing or is bisecting would leave
// that worktree behind.
void check_branch_unused(const GitDirectory& directory, const std::string& branch);

void check_merged(const EncodedIndex& index);

// Removes the state of every stopped operation and of a bisection. HEAD and the files stay.
void discard_operations_in_progress(const GitDirectory& directory);

}  // namespace weir::client
