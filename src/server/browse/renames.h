// Finds the earlier path of a file, by Git's rules for renames. Copies are not followed.

#pragma once

#include "server/browse/revision_reader.h"

namespace weir::server {

// Returns the path of the file that `commit` removes from `parent` and that is most like `version`,
// which it adds at `path`, if at least half of their bytes are equal. Past the limits of
// docs/users/history.md, it finds only a file with equal content.
std::optional<std::string> find_rename_source(const RevisionReader& revision,
                                              graph::CommitPosition parent,
                                              graph::CommitPosition commit, std::string_view path,
                                              const git::PathEntry& version);

}  // namespace weir::server
