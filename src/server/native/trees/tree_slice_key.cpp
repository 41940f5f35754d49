#include "server/native/trees/tree_slice_key.h"

#include "wire/fields.h"

namespace weir::server {
namespace {

constexpr char kKeyVersion = 1;
// Far more than a planned slice has before its last item. It bounds the memory of a forged key.
constexpr uint64_t kMaxBodyBytes = 16 * kMebibyte;

// As a key of segments this is an id and an overlong varint. So a node that lacks this format
// answers invalid_input, and the client then asks for a plan without tree slices.
const Bytes& get_key_prefix() {
  constexpr size_t kMaxVarintBytes = 10;
  static const Bytes kPrefix =
      Bytes(storage::SegmentId::kSize + kMaxVarintBytes, '\xff') + kKeyVersion;
  return kPrefix;
}

}  // namespace

Bytes TreeSliceKey::encode() const {
  return get_key_prefix() + wire::encode_fields(*this);
}

bool TreeSliceKey::has_prefix(ByteView key) {
  return key.starts_with(get_key_prefix());
}

TreeSliceKey TreeSliceKey::decode(git::HashAlgorithm algorithm, ByteView key) {
  if (!has_prefix(key)) {
    throw Error(ErrorCode::invalid_input, "the tree slice key is not of version {}",
                int{kKeyVersion});
  }
  return wire::MessageDecoder(key.substr(get_key_prefix().size()), "tree slice key", algorithm)
      .read_to_end<TreeSliceKey>();
}

Bytes TreeSliceKey::build_body(TreeCache& cache, replication::RepositoryId repository,
                               const storage::ObjectReader& reader) const {
  const TreeEncoder encoder(cache, repository, reader, has_edits);
  Bytes body = encoder.encode_header();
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
        throw Error(ErrorCode::limit_exceeded, "the slice exceeds the limit of {} bytes",
                    kMaxBodyBytes);
      }
      if (item == 0 || item > child_count) {
        body +=
            encoder.encode_alone(item == 0 ? trees : tree->children[item - child_count - 1].trees);
        continue;
      }
      const auto subtree = encoder.get_subtree(tree->children[item - 1].trees);
      if (subtree->is_split()) {
        throw Error(ErrorCode::invalid_input, "item {} of tree {} does not fit in a slice", item,
                    part.trees.target);
      }
      body += subtree->encoding;
    }
  }
  return body;
}

}  // namespace weir::server
