#pragma once

#include "server/diff/slice_key.h"
#include "server/diff/tree_cache.h"

namespace weir::server {

// The name of a piece of trees. It depends on no state of a node. The items of a part whose target
// has N children are: the target alone, the EncodedSubtree of each child, and each child alone.
struct TreePieceKey {
  std::vector<SlicePart> parts;  // At most SliceKey::kMaxPartCount.

  static auto get_fields(auto& self) { return std::tie(self.parts); }
  // Starts with wire::BundlePieceKind::tree_edits.
  Bytes encode() const;

  // The trees that the parts name. A node that has them has everything in the piece.
  std::vector<git::ObjectId> list_trees() const { return SliceKey{.parts = parts}.list_trees(); }
  // Throws invalid_input if a part is out of range or names a split subtree, and limit_exceeded if
  // no plan has a piece of that size.
  Bytes build_piece(const TreeEncoder& encoder) const;
};

}  // namespace weir::server
