// Differences between two trees. Equal subtrees are never read.

#pragma once

#include <absl/functional/function_ref.h>

#include "git/tree.h"

namespace weir::git {

// One of the entries is null if the name was added or removed. If both are present, both are trees
// or neither is: a file that becomes a directory is a removal and an addition.
using EntryChangeVisitor =
    absl::FunctionRef<void(const TreeEntry* old_entry, const TreeEntry* new_entry)>;

// Visits, in tree order, the entries whose mode or id differs between the contents of two trees.
// It does not descend. Empty content stands for an absent tree.
void diff_tree_entries(HashAlgorithm algorithm, ByteView old_content, ByteView new_content,
                       EntryChangeVisitor visit);

// The pointers and the path are valid during the visit only.
struct TreeChange {
  std::string_view path;
  const TreeEntry* old_entry = nullptr;
  const TreeEntry* new_entry = nullptr;

  bool is_tree() const { return (new_entry != nullptr ? new_entry : old_entry)->is_tree(); }
};

// For a tree, the result says whether to descend into it. Otherwise it is ignored.
using TreeChangeVisitor = absl::FunctionRef<bool(const TreeChange&)>;

// Visits every changed path below the roots, a directory before its content, with files in the
// order of Git's index. A zero id stands for an absent tree, so a zero `old_tree` lists all of
// `new_tree`. Throws not_found for a missing tree, and limit_exceeded past kMaxTreeDepth,
// kMaxDirectoryPathBytes, kMaxAncestorMemoryBytes or kMaxRepeatedPathCount.
void diff_trees(const ObjectSource& reader, const ObjectId& old_tree, const ObjectId& new_tree,
                TreeChangeVisitor visit);

}  // namespace weir::git
