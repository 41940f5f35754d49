// Finds the trees of earlier commits in an agent's workspace, which can fetch them again.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/store/local_repository.h"

namespace weir::client {

// Whether the workspace stores neither its files' blobs nor all trees, and has real files.
bool can_evict_trees(const LocalRepository& repository);

// Returns the trees in `packs` that no ref, HEAD, index or interrupted checkout of any worktree
// reaches. It returns none while the store has a commit or tree that was made locally: Git accepts
// the absent objects that those name only if a tree from the server names them too.
absl::flat_hash_set<git::ObjectId> find_unused_trees(LocalRepository& repository,
                                                     const PackList& packs);

}  // namespace weir::client
