// Fetches the trees of some directories into a repository whose filter leaves out trees.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "git/sparse_profile.h"

namespace weir::client {

// Fetches, with one plan, the trees of those directories of `cone` that are absent below
// `root_tree`. They travel as deltas if the same directories of `base_tree` are present.
//
// It is only an optimisation: it does nothing if the cluster lacks `root_tree` or the endpoint, so
// a reader of trees must still fetch what it misses.
void fetch_cone_trees(LocalRepository& repository, ObjectFetcher& fetcher,
                      const git::ObjectId& root_tree, const git::SparseProfile& cone,
                      const std::optional<git::ObjectId>& base_tree);

}  // namespace weir::client
