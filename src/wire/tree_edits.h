// The body of a slice of SliceKind::tree_edits: trees as edits of their bases' entries.
//
// The edits of a changed subtree are nested in those of its parent. The receiver finds its base in
// the parent's base and computes its id, so neither id is sent. A changed file costs its id and one
// byte (journal/tree-edits.md).

#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "git/object_id.h"

namespace weir::wire {

// The views are valid during the visit only.
struct EditedTree {
  git::ObjectId id;
  ByteView content;
  ByteView base_content;
};

// Returns the content of a tree, or throws. It is not called for a zero id or the empty tree.
using TreeContentReader = absl::FunctionRef<std::shared_ptr<const Bytes>(const git::ObjectId&)>;
// Returns whether the subtree `id` is to be sent here, as edits of `base_id`.
using SubtreeSelector =
    absl::FunctionRef<bool(const git::ObjectId& base_id, const git::ObjectId& id)>;

// A message is this header, then the result of any number of append_tree_edits() calls.
Bytes encode_tree_edits_header(git::HashAlgorithm algorithm);

// Appends the tree `id`, and the changed subtrees that `selects_subtree` accepts. `base_id` is zero
// for a new directory. Throws invalid_input for a malformed tree.
void append_tree_edits(Bytes& message, const git::ObjectId& base_id, const git::ObjectId& id,
                       TreeContentReader read_tree, SubtreeSelector selects_subtree);

// Visits the trees of `message`, each after its subtrees. They are verified only if the call
// returns. Throws corruption or invalid_input for a malformed message or a wrong result, and
// limit_exceeded past git::kMaxTreeDepth.
void apply_tree_edits(ByteView message, git::HashAlgorithm algorithm, TreeContentReader read_base,
                      absl::FunctionRef<void(const EditedTree&)> visit);

}  // namespace weir::wire
