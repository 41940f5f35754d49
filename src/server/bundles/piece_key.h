#pragma once

#include <variant>

#include "server/diff/slice_key.h"
#include "server/diff/tree_piece_key.h"
#include "wire/bundles.h"

namespace weir::server {

// Bounds the sum of the costs of a piece's blobs.
inline constexpr uint64_t kMaxPieceCostBytes = 2 * kMebibyte;

// An estimate of the bytes that `blob` adds to a piece. It follows from the trees alone, so every
// node cuts a bundle at the same files, before anything is encoded.
uint64_t estimate_piece_cost(const ChangedBlob& blob);

// The name of a piece of a bundle. It depends on no state of a node, so any node can build the
// piece again.
struct PieceKey {
  // The blobs of ranges of directories, one blob that bundles exclude, or trees.
  std::variant<SliceKey, wire::RequestedObject, TreePieceKey> source;

  Bytes encode() const;
  // Throws invalid_input.
  static PieceKey decode(git::HashAlgorithm algorithm, ByteView key);

  // A repository that has these objects has every object of the piece.
  std::vector<git::ObjectId> list_required_objects() const;
  bool has_required_objects(const storage::ObjectReader& reader) const;
  // A piece of trees has none. Throws invalid_input or limit_exceeded for a key that no plan has.
  std::vector<ChangedBlob> list_blobs(const storage::ObjectReader& reader,
                                      TreeDiffer& differ) const;
};

}  // namespace weir::server
