// Whether a workspace has the latest edit of the files that it wants to lock. Without it, the new
// edit would conflict with one that is already pushed, which is what the lock is meant to prevent.
//
// An edit that the workspace lacks counts, unless the workspace has the same version
// of the file (a squash or a cherry-pick) or has a newer edit that is independent of it, and is no
// copy of an earlier version on that branch.

#pragma once

#include "server/checks/file_edits.h"

namespace weir::server {

struct MissingEdit {
  std::string path;
  git::ObjectId commit;
};

// Looks at the commits that `tip` reaches and `bases` do not, on all cores, unless the first base
// has the versions of `tip`. `bases` are the stored commits that the workspace has, the nearest
// first. The result is in path order.
std::vector<MissingEdit> find_missing_edits(const StoredHistory& history, const PathSet& all_paths,
                                            const git::ObjectId& tip,
                                            std::span<const git::ObjectId> bases);

}  // namespace weir::server
