// Finds the earlier path of a file, by Git's rules for renames and copies. Past the limits of
// docs/users/history.md, a source may be missed, but never a removed file with equal content.

#pragma once

#include "graph/query/path_log.h"
#include "server/browse/revision_reader.h"

namespace weir::server {

// Returns the file of `parent` that is most like `version`, which `commit` adds at `path`, if at
// least half of their bytes are equal. Unless `finds_copies`, it is one that `commit` removes.
std::optional<graph::PathSource> find_path_source(const RevisionReader& revision,
                                                  graph::CommitPosition parent,
                                                  graph::CommitPosition commit,
                                                  std::string_view path,
                                                  const git::PathEntry& version, bool finds_copies);

}  // namespace weir::server
