// Lines up one directory of the index with the same directory of two trees.

#pragma once

#include "client/workspace/index/index.h"
#include "git/object_walk.h"

namespace weir::client {

// One name in a directory. A name that is a file on one side and a directory on another has two
// entries. The views point into the arguments of merge_listings().
struct MergedEntry {
  std::string_view name;
  bool is_directory = false;
  std::span<const IndexEntry> index_entries;  // The entry of a file, or all below a directory.
  std::optional<git::PathEntry> head;
  std::optional<git::PathEntry> target;
};

// Returns the names of the directory at `prefix`, in the order of the index. `index_entries` are
// those below it, and the trees are given by content.
//
// Every path that a checkout touches comes from here. So this throws invalid_input for a name that
// could leave the workspace or enter .git, and for a tree with unsorted or repeated names.
std::vector<MergedEntry> merge_listings(git::HashAlgorithm algorithm, std::string_view prefix,
                                        std::span<const IndexEntry> index_entries,
                                        ByteView head_tree, ByteView target_tree);

// Returns the entries that replace a sparse directory entry: one for each entry of its `tree`.
std::vector<IndexEntry> expand_sparse_directory(git::HashAlgorithm algorithm,
                                                std::string_view prefix, ByteView tree);

}  // namespace weir::client
