#include "server/diff/tree_piece_key.h"

#include <absl/container/flat_hash_map.h>

#include "wire/fields.h"

namespace weir::server {
namespace {

// Far more than a planned piece has before its last item. It bounds the memory of a forged key.
constexpr uint64_t kMaxBodyBytes = 16 * kMebibyte;
constexpr size_t kMaxItemCount = kMaxBodyBytes / 16;
// Bounds the recursion, and stays below git::kMaxTreeDepth with the deepest EncodedSubtree.
constexpr size_t kMaxNestingDepth = 64;

// Nests each item in its parent if that is in the piece too, which saves three ids. With a cone,
// those would be half of the bytes.
class TreePieceWriter {
 public:
  explicit TreePieceWriter(const TreeEncoder& encoder)
      : encoder_(encoder),
        body_(wire::encode_tree_edits_header(encoder.get_reader().get_algorithm())) {}

  void add_part(const SlicePart& part) {
    const TreeOrdinals trees{get_tree_ordinal(encoder_.get_reader(), part.trees.base),
                             get_tree_ordinal(encoder_.get_reader(), part.trees.target)};
    const auto tree = trees.target == kNoTree ? nullptr : encoder_.get_tree(trees);
    if (!tree || part.end > 2 * tree->children.size() + 1) {
      throw Error(ErrorCode::invalid_input, "tree {} has fewer than {} items", part.trees.target,
                  part.end);
    }
    const size_t child_count = tree->children.size();
    for (uint64_t item = part.begin; item < part.end; ++item) {
      if (items_.size() == kMaxItemCount) {
        throw Error(ErrorCode::limit_exceeded, "the piece exceeds the limit of {} items",
                    kMaxItemCount);
      }
      const TreeOrdinals pair = item == 0 ? trees : tree->children[(item - 1) % child_count].trees;
      items_.push_back(pair);
      pending_.try_emplace({pair.base, pair.target},
                           /*has_subtrees=*/item > 0 && item <= child_count);
    }
  }

  // A plan has each parent before its children.
  Bytes finish() {
    for (const TreeOrdinals trees : items_) {
      if (is_pending(trees)) {
        body_ += encoder_.encode_ids(trees);
        append_item(trees, 0);
      }
    }
    return wire::compress_tree_edits(body_);
  }

 private:
  bool is_pending(TreeOrdinals trees) const {
    return pending_.contains({trees.base, trees.target});
  }

  void append_item(TreeOrdinals trees, size_t depth) {
    if (body_.size() > kMaxBodyBytes) {
      throw Error(ErrorCode::limit_exceeded, "the piece exceeds the limit of {} bytes",
                  kMaxBodyBytes);
    }
    const bool has_subtrees = pending_.extract({trees.base, trees.target}).mapped();
    if (has_subtrees) {
      const auto subtree = encoder_.get_subtree(trees);
      if (subtree->is_split()) {
        throw Error(ErrorCode::invalid_input, "the changes below tree {} do not fit in one item",
                    encoder_.get_id(trees.target));
      }
      body_ += subtree->encoding;
      return;
    }
    const auto tree = encoder_.get_tree(trees);
    wire::append_nested_edits(
        body_, tree->encoding,
        [&](size_t index) { append_item(tree->children[index].trees, depth + 1); },
        [&](size_t index) {
          return tree->can_nest_children && depth < kMaxNestingDepth &&
                 is_pending(tree->children[index].trees);
        });
  }

  const TreeEncoder& encoder_;
  Bytes body_;
  std::vector<TreeOrdinals> items_;
  // For each item that is not written yet, whether it includes its changed subtrees.
  absl::flat_hash_map<std::pair<storage::Ordinal, storage::Ordinal>, bool> pending_;
};

}  // namespace

Bytes TreePieceKey::encode() const {
  return wire::encode_fields(wire::BundlePieceKind::tree_edits, *this);
}

Bytes TreePieceKey::build_piece(const TreeEncoder& encoder) const {
  TreePieceWriter writer(encoder);
  for (const SlicePart& part : parts) {
    writer.add_part(part);
  }
  return writer.finish();
}

}  // namespace weir::server
