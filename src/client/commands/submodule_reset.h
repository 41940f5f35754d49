// What a sync does to the files of one populated submodule, before and after Git's checkout.
// `path` is from the root of the workspace.

#pragma once

#include "client/commands/submodule_git.h"
#include "client/transport/progress.h"
#include "client/workspace/files/untracked_files.h"

namespace weir::client {

// `trusts_index` is false if an earlier update may not have reached the disk.
void prepare_submodule_reset(const SubmoduleGit& git, const Path& path, CleanMode clean_mode,
                             bool trusts_index);

// Rewrites the files that Git has left with other bytes than a fresh clone has, as after a change
// of attributes. Throws conflict if an untracked .gitattributes prevents that.
void finish_submodule_reset(const SubmoduleGit& git, const Path& path);

// Hashes the tracked files, and returns those that differ from HEAD. For an index that only Git
// reads, it trusts the stat data.
std::vector<std::string> list_changed_submodule_files(const SubmoduleGit& git, const Path& path,
                                                      Progress& progress);

// Does nothing if `clean_mode` is `none`.
void clean_submodule(const SubmoduleGit& git, const Path& path, CleanMode clean_mode);

}  // namespace weir::client
