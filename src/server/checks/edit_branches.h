// The branches that hold work which was done under a lock (docs/users/locks.md).

#pragma once

#include "replication/model/locks.h"
#include "server/checks/version_comparison.h"

namespace weir::server {

struct EditBranch {
  std::string name;
  git::ObjectId tip;  // Of a deleted branch, its last value; zero after the retention period.
  bool is_deleted = false;
  PathSet paths;  // For which it is recorded.

  MergeSide get_side() const { return MergeSide::from_stored({tip}); }
};

// The recorded branches of `paths` in `scope`, by name. Their versions may have been merged since.
std::vector<EditBranch> read_edit_branches(const replication::State& state,
                                           const replication::RepositoryRecord& repository,
                                           std::string_view scope, const PathSet& paths);

// Leaves in each of `branches` the paths whose versions `side` does not include, and erases those
// that have none.
void erase_merged_paths(const VersionComparison& comparison, const MergeSide& side,
                        std::vector<EditBranch>& branches);

// Those of `paths` that `side`, which has one tip, has at their latest version. That is the version
// of one of the unmerged `branches` which includes `trunk` and each existing one of the others, or
// that of `trunk` if the path has no such branch.
PathSet list_latest_paths(const VersionComparison& comparison, const MergeSide& trunk,
                          std::vector<EditBranch> branches, const MergeSide& side,
                          const PathSet& paths);

}  // namespace weir::server
