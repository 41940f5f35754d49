// The commits that replays have made of a commit, on any branch. A merge or a further submit
// carries such a copy to other branches, where it stands for the commit too.

#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/model/submits.h"
#include "server/checks/file_edits.h"

namespace weir::server {

// The copies of each commit that has some, including the copies of those.
using CommitCopies = absl::flat_hash_map<git::ObjectId, CommitIds>;

CommitCopies list_commit_copies(const replication::State& state,
                                replication::RepositoryId repository_id, const CommitIds& commits);

// For each of `commits` that is a copy itself: its originals, and their other copies. A sibling
// makes the same change, but on other ancestors.
CommitCopies list_commit_siblings(const replication::State& state,
                                  replication::RepositoryId repository_id,
                                  const CommitIds& commits);

// The first copy of `commit` that is stored and that `tip` reaches.
std::optional<git::ObjectId> find_reached_copy(const StoredHistory& history,
                                               const CommitCopies& copies,
                                               const git::ObjectId& commit,
                                               const git::ObjectId& tip);

}  // namespace weir::server
