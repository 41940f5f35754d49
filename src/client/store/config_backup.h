// Repairs the configuration files that a power loss has damaged. Git renames a new file over the
// old one without a sync, so the disk may have the name and only some blocks of the content.
//
// A file counts as damaged if it has a NUL, or if it is the repository's and empty. A file that is
// shorter than its backup and ends at a block boundary may also be an edit, so it counts only if
// the machine has booted since the backup.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// Updates the durable backups of `config` and of the worktree's `config.worktree`. They omit what
// may be a credential, since they would outlive its removal. It ignores I/O errors.
void back_up_config(const GitDirectory& directory);

// Restores each damaged file of the worktree at `git_dir` that has a backup and belongs to this
// user, and warns on the standard error. It runs no Git, which would refuse the file.
void restore_damaged_config(const Path& git_dir);

// The same for the nearest `.git` at or above the absolute `start_directory`.
void restore_damaged_config_above(const Path& start_directory);

}  // namespace weir::client
