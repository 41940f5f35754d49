#include "wire/bundles.h"

#include "wire/bundles.pb.h"
#include "wire/fields.h"

namespace weir::wire {
namespace {

ByteView get_optional_bytes(const std::optional<git::ObjectId>& id) {
  return id ? id->get_bytes() : ByteView();
}

std::optional<git::ObjectId> parse_optional_id(ByteView bytes, git::HashAlgorithm algorithm) {
  if (bytes.empty()) {
    return std::nullopt;
  }
  return MessageDecoder(bytes, "commit id", algorithm).read_to_end<git::ObjectId>();
}

}  // namespace

Bytes BundleRequest::encode() const {
  proto::BundleRequest message;
  message.set_checkout(checkout.encode());
  message.set_base_commit(Bytes(get_optional_bytes(base_commit)));
  message.set_target_commit(Bytes(get_optional_bytes(target_commit)));
  message.set_max_blob_count(max_blob_count);
  message.set_max_inlined_bytes(max_inlined_bytes);
  message.set_selects_trees(selects_trees);
  return message.SerializeAsString();
}

BundleRequest BundleRequest::decode(ByteView message) {
  const auto fields = parse_message<proto::BundleRequest>(message);
  CheckoutRequest checkout = CheckoutRequest::decode(fields.checkout());
  const git::HashAlgorithm algorithm = checkout.target_tree.get_algorithm();
  return {.checkout = std::move(checkout),
          .base_commit = parse_optional_id(fields.base_commit(), algorithm),
          .target_commit = parse_optional_id(fields.target_commit(), algorithm),
          .max_blob_count = fields.max_blob_count(),
          .max_inlined_bytes = fields.max_inlined_bytes(),
          .selects_trees = fields.selects_trees()};
}

uint64_t BundlePlan::count_blobs() const {
  uint64_t count = 0;
  for (const BundlePiece& piece : pieces) {
    count += piece.blob_count;
  }
  return count;
}

uint64_t BundlePlan::count_trees() const {
  uint64_t count = 0;
  for (const BundlePiece& piece : pieces) {
    count += piece.tree_count;
  }
  return count;
}

Bytes BundlePlan::encode() const {
  proto::BundlePlan message;
  for (const BundlePiece& piece : pieces) {
    proto::BundlePiece& fields = *message.add_pieces();
    fields.set_key(piece.key);
    fields.set_blob_count(piece.blob_count);
    fields.set_content_bytes(piece.content_bytes);
    fields.set_inlined(piece.inlined);
    fields.set_tree_count(piece.tree_count);
    fields.set_edit_bytes(piece.edit_bytes);
    fields.set_bundle_index(piece.bundle_index);
  }
  for (const LargeBlob& blob : excluded_blobs) {
    proto::BundlePlan::ExcludedBlob& fields = *message.add_excluded_blobs();
    fields.set_id(Bytes(blob.id.get_bytes()));
    fields.set_size(blob.size);
  }
  message.set_root_tree(Bytes(get_optional_bytes(root_tree)));
  return encode_checked_message(message);
}

BundlePlan BundlePlan::decode(ByteView message) {
  try {
    const auto fields = decode_checked_message<proto::BundlePlan>(message, "bundle plan");
    BundlePlan plan;
    for (const proto::BundlePiece& piece : fields.pieces()) {
      plan.pieces.push_back({.key = piece.key(),
                             .blob_count = piece.blob_count(),
                             .content_bytes = piece.content_bytes(),
                             .inlined = piece.inlined(),
                             .tree_count = piece.tree_count(),
                             .edit_bytes = piece.edit_bytes(),
                             .bundle_index = piece.bundle_index()});
    }
    for (const proto::BundlePlan::ExcludedBlob& blob : fields.excluded_blobs()) {
      plan.excluded_blobs.push_back({git::ObjectId::from_bytes(blob.id()), blob.size()});
    }
    if (!fields.root_tree().empty()) {
      plan.root_tree = git::ObjectId::from_bytes(fields.root_tree());
    }
    return plan;
  } catch (const Error& error) {
    throw Error(ErrorCode::corruption, "{}", error.what());
  }
}

Bytes encode_blob_list_key(const std::vector<RequestedObject>& blobs) {
  return encode_fields(BundlePieceKind::blob_list, blobs);
}

Bytes encode_single_blob_key(const RequestedObject& blob) {
  return encode_fields(BundlePieceKind::single_blob, blob);
}

}  // namespace weir::wire
