// Builds trees from the pieces of bundles (docs/internals/bundles.md).

#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/sources/fetch_context.h"
#include "client/store/pack_writer.h"
#include "wire/bundles.h"

namespace weir::client {

// Returns nullopt for an absent tree. Many threads call it.
using TreeReader = std::function<std::optional<git::Object>(const git::ObjectId&)>;

// The BundleRequest::max_inlined_bytes of a plan of trees.
uint64_t choose_inlined_tree_bytes(const FetchContext& context);

struct TreePiece {
  Bytes edits;  // A message of wire/tree_edits.h.
  uint64_t received_bytes = 0;
};

// Returns one element for each piece of `plan`. Throws invalid_input if the cluster cannot build a
// piece, and corruption if an inlined one is damaged.
std::vector<TreePiece> download_tree_pieces(FetchContext& context, const wire::BundlePlan& plan,
                                            size_t thread_count);

// The trees that a plan's bundles add. If the plan has a root tree, the versions that it does not
// reach are built in memory, and are not stored. Every id is computed from its content.
class BundledTrees {
 public:
  // `pieces` is from download_tree_pieces(). Throws corruption or invalid_input if a piece is
  // malformed, or if `read_base` lacks a base.
  BundledTrees(git::HashAlgorithm algorithm, const wire::BundlePlan& plan,
               std::vector<TreePiece> pieces, const TreeReader& read_base, size_t thread_count);

  uint64_t get_count() const { return final_trees_.size(); }
  uint64_t get_received_bytes() const { return received_bytes_; }
  // The raw ids of the subtrees that the edits name and that no piece builds, such as moved ones.
  // If those and the bases are complete, so are the trees.
  Bytes list_external_subtrees() const;

  // Appends get_count() entries. `observe` gets each run of them, on any thread.
  void write_trees(PackWriter& writer, size_t thread_count,
                   absl::FunctionRef<void(std::span<const git::PackIndexEntry>)> observe) const;

 private:
  struct BuiltTree {
    git::ObjectId id;
    ByteView content;  // In `built_pieces_`.
    bool is_compressible = false;
  };
  struct BuiltPiece {
    Bytes contents;
    std::vector<BuiltTree> trees;
    std::vector<git::ObjectId> added_subtrees;  // Those of a tree that its base lacks.
  };

  void build_piece(const wire::BundlePiece& planned, TreePiece piece, const TreeReader& read_base,
                   BuiltPiece& built) const;
  void collect_reached_trees(const git::ObjectId& root_tree);

  const git::HashAlgorithm algorithm_;
  std::vector<BuiltPiece> built_pieces_;  // Its size never changes.
  absl::flat_hash_map<git::ObjectId, const BuiltTree*> trees_by_id_;
  std::vector<const BuiltTree*> final_trees_;
  uint64_t received_bytes_ = 0;
};

}  // namespace weir::client
