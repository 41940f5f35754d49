// Fetches the trees of some directories into a repository whose filter leaves out trees.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "git/sparse_profile.h"

namespace weir::client {

struct CommitTree {
  git::ObjectId commit;
  git::ObjectId tree;  // The root tree of `commit`.
};

// Fetches, with one plan, the trees of those directories of `cone` that are absent below `target`.
// They travel as edits if the same directories of `base` are present.
//
// It is only an optimisation: it does nothing if the cluster lacks the root tree, so a reader of
// trees must still fetch what it misses.
void fetch_cone_trees(FetchContext& context, ObjectStore& store, TransferProgress& progress,
                      const CommitTree& target, const git::SparseProfile& cone,
                      const std::optional<CommitTree>& base);
// The same into the repository of `fetcher`. It needs a remote only if a tree is absent.
void fetch_cone_trees(ObjectFetcher& fetcher, const CommitTree& target,
                      const git::SparseProfile& cone, const std::optional<CommitTree>& base);

}  // namespace weir::client
