#include "server/diff/tree_piece_key.h"

#include "wire/fields.h"

namespace weir::server {
namespace {

// Far more than a planned piece has before its last item. It bounds the memory of a forged key.
constexpr uint64_t kMaxBodyBytes = 16 * kMebibyte;

}  // namespace

Bytes TreePieceKey::encode() const {
  return wire::encode_fields(wire::BundlePieceKind::tree_edits, *this);
}

Bytes TreePieceKey::build_piece(const TreeEncoder& encoder) const {
  const storage::ObjectReader& reader = encoder.get_reader();
  Bytes body = wire::encode_tree_edits_header(reader.get_algorithm());
  for (const SlicePart& part : parts) {
    const TreeOrdinals trees{get_tree_ordinal(reader, part.trees.base),
                             get_tree_ordinal(reader, part.trees.target)};
    const auto tree = trees.target == kNoTree ? nullptr : encoder.get_tree(trees);
    if (!tree || part.end > 2 * tree->children.size() + 1) {
      throw Error(ErrorCode::invalid_input, "tree {} has fewer than {} items", part.trees.target,
                  part.end);
    }
    const size_t child_count = tree->children.size();
    for (uint64_t item = part.begin; item < part.end; ++item) {
      if (body.size() > kMaxBodyBytes) {
        throw Error(ErrorCode::limit_exceeded, "the piece exceeds the limit of {} bytes",
                    kMaxBodyBytes);
      }
      if (item == 0 || item > child_count) {
        body +=
            encoder.encode_alone(item == 0 ? trees : tree->children[item - child_count - 1].trees);
        continue;
      }
      const auto subtree = encoder.get_subtree(tree->children[item - 1].trees);
      if (subtree->is_split()) {
        throw Error(ErrorCode::invalid_input, "item {} of tree {} does not fit in a piece", item,
                    part.trees.target);
      }
      body += subtree->encoding;
    }
  }
  return wire::compress_tree_edits(body);
}

}  // namespace weir::server
