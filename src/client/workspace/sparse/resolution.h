#pragma once

#include "client/fetch/tree_fetch.h"
#include "client/workspace/sparse/selection.h"

namespace weir::client {

// Returns the sparse state for a checkout of `target`, from `selection` or else from `current`.
//
// A directory that `target` lacks is a warning. A new selection must match at least one directory,
// and its profiles must exist. The current one only draws warnings, so that a sync can reach a
// commit from before a directory or a profile was added.
SparseState resolve_sparse_state(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const CommitTree& target,
                                 const std::optional<SparseState>& current,
                                 const std::optional<Selection>& selection);

// Whether the named profiles of the workspace select other directories in HEAD than are checked
// out, as they may after stock Git has moved HEAD. False if they cannot be read, for which it uses
// the network only with `may_fetch`.
bool is_profile_stale(LocalRepository& repository, ObjectFetcher& fetcher, bool may_fetch);

}  // namespace weir::client
