// States of a repository in which HEAD must not move. Unless it says otherwise, each check throws
// conflict.

#pragma once

#include "client/store/config.h"
#include "client/store/git_directory.h"
#include "client/workspace/index/encoded_index.h"

namespace weir::client {

// Returns "merge", "rebase", "am", "cherry-pick" or "revert" if that Git command has stopped
// midway.
std::optional<std::string> find_operation_in_progress(const GitDirectory& directory);

// Returns the commit at which a stopped rebase began. It may be on no branch.
std::optional<git::ObjectId> find_original_tip_of_rebase(const GitDirectory& directory);

// The operation would be completed on top of the wrong commit.
void check_no_operation_in_progress(const GitDirectory& directory);

// Whether any worktree has `branch` checked out, is rebasing it or is bisecting it.
bool is_branch_in_use(const GitDirectory& directory, const std::string& branch);

// Moving a branch that another worktree has checked out, is rebasing or is bisecting would leave
// that worktree behind.
void check_branch_unused(const GitDirectory& directory, const std::string& branch);

void check_merged(const EncodedIndex& index);

// Throws invalid_input under core.ignoreCase, with which Git lists no untracked file whose name
// differs only in case from a tracked one.
void check_case_not_ignored(const GitDirectory& directory, const Config& config);

// Removes the state of every stopped operation and of a bisection. HEAD and the files stay.
void discard_operations_in_progress(const GitDirectory& directory);

}  // namespace weir::client
