#include "server/diff/tree_cache.h"

#include <algorithm>

#include "git/tree_diff.h"

namespace weir::server {
namespace {

// A commit invalidates the subtrees above its changes. Larger subtrees would save lookups, but
// each base commit would then add more bytes to the cache.
constexpr size_t kMaxSubtreeTreeCount = 128;
constexpr uint64_t kMaxSubtreeContentBytes = kMebibyte;
// A cut has 4 bytes for each tree, and so is under a hundredth of the size of its subtrees.
constexpr uint64_t kCutShareDivisor = 16;

}  // namespace

storage::Ordinal get_tree_ordinal(const storage::ObjectReader& reader, const git::ObjectId& id) {
  if (id.is_zero() || id == git::get_empty_tree_id(id.get_algorithm())) {
    return kNoTree;
  }
  const storage::Ordinal ordinal = reader.get_ordinal(id);
  if (reader.get_type(ordinal) != git::ObjectType::tree) {
    throw Error(ErrorCode::invalid_input, "object {} is a {}, not a tree", id,
                git::to_string(reader.get_type(ordinal)));
  }
  return ordinal;
}

TreeCache::TreeCache(uint64_t capacity_bytes, Metrics& metrics)
    : trees(capacity_bytes / 2 - capacity_bytes / kCutShareDivisor),
      subtrees(capacity_bytes / 2),
      cuts(capacity_bytes / kCutShareDivisor, /*shard_count=*/1),
      encoded_count(metrics.add_counter("weir_native_trees_encoded_total",
                                        "Trees that were read and encoded as edits.")),
      cut_count(metrics.add_counter("weir_native_tree_plans_total",
                                    "Cuts of all directories that were not in the cache.")) {}

git::ObjectId TreeEncoder::get_id(storage::Ordinal tree) const {
  return tree == kNoTree ? git::ObjectId(reader_.get_algorithm()) : reader_.get_id(tree);
}

std::shared_ptr<const EncodedTree> TreeEncoder::get_tree(TreeOrdinals trees) const {
  if (std::shared_ptr<const EncodedTree> cached = cache_.trees.find(make_key(trees))) {
    return cached;
  }
  auto tree = std::make_shared<const EncodedTree>(build_tree(trees));
  cache_.encoded_count.Increment();
  uint64_t cost_bytes = tree->encoding.bytes.capacity() +
                        std::span(tree->encoding.subtrees).size_bytes() +
                        std::span(tree->removed).size_bytes();
  for (const EncodedTree::Child& child : tree->children) {
    cost_bytes += sizeof(child) + child.name.size();
  }
  cache_.trees.insert(make_key(trees), tree, cost_bytes);
  return tree;
}

std::shared_ptr<const EncodedSubtree> TreeEncoder::find_subtree(TreeOrdinals trees) const {
  return cache_.subtrees.find(make_key(trees));
}

std::shared_ptr<const EncodedSubtree> TreeEncoder::get_subtree(TreeOrdinals trees) const {
  const auto build_subtree = [&]() -> std::shared_ptr<const EncodedSubtree> {
    if (std::shared_ptr<const EncodedSubtree> cached = find_subtree(trees)) {
      return cached;
    }
    auto subtree = std::make_shared<EncodedSubtree>();
    if (!try_append(trees, *subtree)) {
      subtree = std::make_shared<EncodedSubtree>();
    }
    subtree->encoding.shrink_to_fit();
    cache_.subtrees.insert(make_key(trees), subtree,
                           subtree->encoding.capacity() +
                               subtree->trees.capacity() * sizeof(TreeOrdinals) +
                               std::span(subtree->removed).size_bytes());
    return subtree;
  };
  std::shared_ptr<const EncodedSubtree> cached = find_subtree(trees);
  return cached ? cached : cache_.subtree_builds.run(make_key(trees), build_subtree);
}

std::shared_ptr<const TreeCut> TreeEncoder::get_cut(TreeOrdinals roots,
                                                    absl::FunctionRef<TreeCut()> create_cut) const {
  return cache_.cut_builds.run(make_key(roots), [&] {
    std::shared_ptr<const TreeCut> cut = cache_.cuts.find(make_key(roots));
    if (!cut) {
      cut = std::make_shared<const TreeCut>(create_cut());
      cache_.cut_count.Increment();
      uint64_t cost_bytes = cut->trees.capacity() * sizeof(storage::Ordinal);
      for (const wire::BundlePiece& piece : cut->pieces) {
        cost_bytes += sizeof(piece) + piece.key.size() + piece.inlined.size();
      }
      cache_.cuts.insert(make_key(roots), cut, cost_bytes);
    }
    return cut;
  });
}

Bytes TreeEncoder::encode_ids(TreeOrdinals trees) const {
  return wire::encode_tree_ids(get_id(trees.base), get_id(trees.target));
}

EncodedTree TreeEncoder::build_tree(TreeOrdinals trees) const {
  const storage::ContentPointer content = reader_.read_content(trees.target);
  const storage::ContentPointer base =
      trees.base == kNoTree ? nullptr : reader_.read_content(trees.base);
  const ByteView base_content = base ? ByteView(*base) : ByteView();
  EncodedTree tree{.content_bytes = content->size()};
  const auto get_ordinal = [&](const git::TreeEntry* entry) {
    return entry != nullptr && entry->is_tree() ? get_tree_ordinal(reader_, entry->id) : kNoTree;
  };
  git::diff_tree_entries(reader_.get_algorithm(), base_content, *content,
                         [&](const git::TreeEntry* old_entry, const git::TreeEntry* new_entry) {
                           const TreeOrdinals child{get_ordinal(old_entry), get_ordinal(new_entry)};
                           if (child.target != kNoTree && child.target != child.base) {
                             tree.children.push_back({std::string(new_entry->name), child});
                           } else if (child.target != child.base) {
                             tree.removed.push_back(child.base);
                           }
                         });
  tree.encoding = wire::compute_tree_edits(reader_.get_algorithm(), base_content, *content);
  tree.can_nest_children = std::ranges::equal(
      tree.encoding.subtrees, tree.children,
      [&](const wire::TreeEdits::Subtree& subtree, const EncodedTree::Child& child) {
        return subtree.base_id == get_id(child.trees.base) &&
               subtree.id == get_id(child.trees.target);
      });
  tree.encoding.bytes.shrink_to_fit();
  return tree;
}

// Returns false if `subtree` has to be split. kMaxSubtreeTreeCount bounds the recursion.
bool TreeEncoder::try_append(TreeOrdinals trees, EncodedSubtree& subtree) const {
  const std::shared_ptr<const EncodedTree> tree = get_tree(trees);
  subtree.content_bytes += tree->content_bytes;
  if (subtree.trees.size() + tree->children.size() >= kMaxSubtreeTreeCount ||
      subtree.content_bytes > kMaxSubtreeContentBytes || !tree->can_nest_children ||
      std::ranges::count(subtree.trees, trees.target, &TreeOrdinals::target) > 0) {
    return false;
  }
  subtree.trees.push_back(trees);
  subtree.removed.insert(subtree.removed.end(), tree->removed.begin(), tree->removed.end());
  bool is_complete = true;
  const auto append_child = [&](size_t index) {
    is_complete = is_complete && try_append(tree->children[index].trees, subtree);
  };
  wire::append_nested_edits(subtree.encoding, tree->encoding, append_child);
  return is_complete;
}

}  // namespace weir::server
