#pragma once

#include "server/native/checkout/slice_key.h"
#include "server/native/trees/tree_cache.h"

namespace weir::server {

// The name of a slice of trees. It depends on no state of a node. The items of a part whose target
// has N children are: the target alone, the EncodedSubtree of each child, and each child alone.
struct TreeSliceKey {
  bool has_edits = false;        // Otherwise the slice has Git pack entries.
  std::vector<SlicePart> parts;  // At most SliceKey::kMaxPartCount.

  static auto get_fields(auto& self) { return std::tie(self.has_edits, self.parts); }
  Bytes encode() const;
  // Whether `key` is of this type. The endpoint for history slices also takes keys of segments.
  static bool has_prefix(ByteView key);
  // Throws invalid_input.
  static TreeSliceKey decode(git::HashAlgorithm algorithm, ByteView key);

  // The trees that the parts name. A node that has them has everything in the slice.
  std::vector<git::ObjectId> list_trees() const { return SliceKey{.parts = parts}.list_trees(); }
  // Returns the body of the slice. Throws invalid_input if a part is out of range or names
  // a split subtree, and limit_exceeded if no plan has a slice of that size.
  Bytes build_body(TreeCache& cache, replication::RepositoryId repository,
                   const storage::ObjectReader& reader) const;
};

}  // namespace weir::server
