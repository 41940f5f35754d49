// Messages of bundles (docs/internals/bundles.md).
//
// A *bundle* is the difference of two trees for one cone, in immutable pieces. A plan lists the
// pieces of a few bundles that lead from one commit to another, and that other clients get too.

#pragma once

#include "wire/checkout.h"
#include "wire/records.h"

namespace weir::wire {

inline constexpr std::string_view kBundlePlanEndpoint = "bundle-plan";
// Followed by '/' and a key in hex. The response is a message of records (records.h), or a piece of
// trees (tree_edits.h).
inline constexpr std::string_view kBundlePieceEndpoint = "bundle-piece";
// A larger blob is in no bundle, so no client downloads an intermediate version of it.
inline constexpr uint64_t kMaxBundledBlobBytes = 256 * kKibibyte;

struct BundleRequest {
  CheckoutRequest checkout;
  // The commits of the two trees. Without them the plan has the single bundle between the trees,
  // which few other clients need. `base_commit` is unset if `checkout` has no base.
  std::optional<git::ObjectId> base_commit;
  std::optional<git::ObjectId> target_commit;
  // The plan also has that single bundle if the shared ones hold more blobs than this.
  uint64_t max_blob_count = 0;
  // The plan may hold its smallest pieces, up to this size in all, which saves their requests.
  uint64_t max_inlined_bytes = 0;
  // The plan has the trees that a sparse index of the cone reads or names, in place of blobs.
  bool selects_trees = false;

  Bytes encode() const;
  static BundleRequest decode(ByteView message);
  bool operator==(const BundleRequest&) const = default;
};

struct BundlePiece {
  Bytes key;  // Opaque to clients. Any node rebuilds the piece from it.
  uint64_t blob_count = 0;
  uint64_t content_bytes = 0;  // The sum of the sizes of the blobs or trees.
  Bytes inlined;               // The piece itself, or empty.
  uint64_t tree_count = 0;     // A piece has either blobs or trees.
  uint64_t edit_bytes = 0;     // At least the size of the trees' edits before compression.
  // Equal within a bundle, and ascending. The bases of a piece are never in the same bundle.
  uint64_t bundle_index = 0;

  bool operator==(const BundlePiece&) const = default;
};

struct BundlePlan {
  // In the order of their bundles, and within one in the order of directories. The base of a delta
  // is a blob of the base tree, of an earlier bundle, or of `excluded_blobs`.
  std::vector<BundlePiece> pieces;
  // The blobs above kMaxBundledBlobBytes that the bundles would hold. Below kLargeBlobBytes, a
  // client gets one that it needs with encode_single_blob_key().
  std::vector<LargeBlob> excluded_blobs;
  // In a plan of trees, the target. If it is unset, the client needs the trees of every bundle.
  std::optional<git::ObjectId> root_tree;

  // Of the pieces.
  uint64_t count_blobs() const;
  uint64_t count_trees() const;

  Bytes encode() const;
  static BundlePlan decode(ByteView message);
  bool operator==(const BundlePlan&) const = default;
};

// The first byte of a key.
enum class BundlePieceKind : uint8_t {
  directory_ranges = 1,
  single_blob = 2,
  tree_edits = 3,
  blob_list = 4,
};

// The key of the piece that holds only `blob`, as a delta on its base if that is smaller.
Bytes encode_single_blob_key(const RequestedObject& blob);

// Bounds the sum of the sizes of the blobs of a list.
inline constexpr uint64_t kMaxBlobListBytes = 8 * kMebibyte;
// The key of a list of this many is still below kMaxSliceKeyBytes.
inline constexpr size_t kMaxBlobListLength = 32;
// The key of one response with the records of the single pieces of `blobs`.
Bytes encode_blob_list_key(const std::vector<RequestedObject>& blobs);

// Clients send a request for the piece to the node that ranks highest for this, which builds it.
inline uint64_t compute_piece_affinity(ByteView key) {
  return compute_checksum(key);
}

}  // namespace weir::wire
