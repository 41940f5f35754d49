#pragma once

#include "git/sparse_profile.h"
#include "server/diff/tree_differ.h"
#include "wire/bundles.h"

namespace weir::server {

// Returns the plan of the one bundle between `trees` for `profile`. It reads no
// blob, and its result depends only on its arguments. Throws what `differ` throws, and
// limit_exceeded for too many files.
wire::BundlePlan cut_bundle(TreeDiffer& differ, const TreePair& trees,
                            const git::SparseProfile& profile, bool allows_deltas = true);

// The keys of all pieces that a client needs for that bundle of the whole tree, with those of the
// excluded blobs that do not travel as chunks.
std::vector<Bytes> list_bundle_keys(TreeDiffer& differ, const TreePair& trees);

}  // namespace weir::server
