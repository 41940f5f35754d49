// Cuts the trees that differ between two root trees into pieces. With a warm cache a cut takes one
// lookup for each EncodedSubtree, and reads no object. A cut of all directories is itself cached.

#pragma once

#include "git/sparse_profile.h"
#include "server/diff/tree_cache.h"

namespace weir::server {

// Covers the trees of `roots.target` that a sparse index of `profile` reads or names, for a client
// that has those of `roots.base`. Unless `profile` is full, it may omit the subtrees of a directory
// that has an equal copy outside the profile. The result depends only on the content of the trees.
// A cut of few edits has them inlined, so they need neither a file nor another node.
// Throws limit_exceeded if the walk visits over 10 million directories.
std::shared_ptr<const TreeCut> cut_trees(const TreeEncoder& encoder, TreeOrdinals roots,
                                         const git::SparseProfile& profile = {});

}  // namespace weir::server
