// Whether a workspace has the latest edit of the files that it wants to lock. Without it, the new
// edit would conflict with one that is already pushed, which is what the lock is meant to prevent.
//
// It lacks that edit if a branch has commits that it lacks, and another version of the file. The
// exception is an edit of its own that the branch lacks, if that is newer than the branch's version
// and is no copy of an earlier version on the branch.

#pragma once

#include "server/checks/file_edits.h"

namespace weir::server {

struct MissingEdit {
  std::string path;
  git::ObjectId commit;
};

// Looks at the commits that `tip` reaches and `bases` do not, on all cores, unless the workspace
// has the versions of `tip`. `bases` are stored commits that it has, the nearest among them. The
// result is in path order.
std::vector<MissingEdit> find_missing_edits(const StoredHistory& history, const PathSet& all_paths,
                                            const git::ObjectId& tip,
                                            std::span<const git::ObjectId> bases);

}  // namespace weir::server
