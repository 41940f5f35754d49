#pragma once

#include "server/diff/tree_differ.h"

namespace weir::server {

// The items [begin, end) of the DirectoryDiff of `trees`, with everything below those that are
// directories.
struct SlicePart {
  TreePair trees;
  uint64_t begin = 0;
  uint64_t end = 0;

  static auto get_fields(auto& self) { return std::tie(self.trees, self.begin, self.end); }
  bool operator==(const SlicePart&) const = default;
};

// Names a run of changed blobs. It depends on no state of a node.
struct SliceKey {
  // With this many parts, the encoding is still below wire::kMaxSliceKeyBytes.
  static constexpr size_t kMaxPartCount = 36;

  bool allows_deltas = true;
  std::vector<SlicePart> parts;

  static auto get_fields(auto& self) { return std::tie(self.allows_deltas, self.parts); }

  // The trees that the parts name. A node that has them has everything in the slice.
  std::vector<git::ObjectId> list_trees() const;
  // The blobs of the slice, which are those below wire::kLargeBlobBytes. Their base ids are zero
  // unless `allows_deltas`. Throws invalid_input if a part is out of range.
  std::vector<ChangedBlob> list_blobs(TreeDiffer& differ) const;
};

}  // namespace weir::server
