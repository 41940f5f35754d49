// The pieces of bundles that hold trees, as edits of their bases' entries.
//
// The edits of a changed subtree are nested in those of its parent. The receiver finds its base in
// the parent's base and computes its id, so neither id is sent. A changed file costs its id and one
// byte (journal/tree-edits.md).

#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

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

// The edits of one tree, which a sender can cache and nest in those of any parent.
struct TreeEdits {
  // An added or changed subtree other than the empty tree.
  struct Subtree {
    git::ObjectId base_id;  // Zero for a new directory.
    git::ObjectId id;
    size_t operation_offset = 0;  // Both are in `bytes`.
    size_t id_offset = 0;
  };

  Bytes bytes;  // With no subtree nested.
  std::vector<Subtree> subtrees;
};

// Throws invalid_input for a malformed tree.
TreeEdits compute_tree_edits(git::HashAlgorithm algorithm, ByteView base_content, ByteView content);

// A message is this header, then for each tree that is not nested its ids and its edits.
Bytes encode_tree_edits_header(git::HashAlgorithm algorithm);
// `base_id` is zero for a new directory.
Bytes encode_tree_ids(const git::ObjectId& base_id, const git::ObjectId& id);

// Appends `edits`, with those subtrees nested whose index `is_nested` accepts. `append_subtree`
// appends the edits of the subtree with an index.
void append_nested_edits(
    Bytes& message, const TreeEdits& edits, absl::FunctionRef<void(size_t)> append_subtree,
    absl::FunctionRef<bool(size_t)> is_nested = [](size_t) { return true; });

// Visits the trees of `message`, each after its subtrees. They are verified only if the call
// returns. Throws corruption or invalid_input for a malformed message or a wrong result, and
// limit_exceeded past git::kMaxTreeDepth.
void apply_tree_edits(ByteView message, git::HashAlgorithm algorithm, TreeContentReader read_base,
                      absl::FunctionRef<void(const EditedTree&)> visit);

// A piece is the size of a message and its zlib stream.
Bytes compress_tree_edits(ByteView message);
// Returns the message. Throws corruption, also if it would be larger than `max_bytes`.
Bytes decompress_tree_edits(ByteView piece, uint64_t max_bytes);

}  // namespace weir::wire
