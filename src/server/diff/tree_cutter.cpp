// Two passes. The first collects the trees that the client has: the bases, and the content of
// removed directories, which may have moved. The second emits every other tree once.

#include "server/diff/tree_cutter.h"

#include <absl/container/flat_hash_set.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <deque>

#include "git/tree.h"
#include "server/diff/sparse_bitset.h"
#include "server/diff/tree_piece_key.h"
#include "util/path_text.h"

namespace weir::server {
namespace {

using storage::Ordinal;
using SubtreePointer = std::shared_ptr<const EncodedSubtree>;

constexpr uint64_t kMaxVisitedDirectoryCount = 10'000'000;
// A client builds the trees of a piece on one core.
constexpr uint64_t kPieceContentBytes = 4 * kMebibyte;
constexpr uint64_t kMaxInlinedEditBytes = 16 * kKibibyte;
constexpr size_t kMinParallelMissCount = 16;

struct SelectedDirectory {
  TreeOrdinals trees;
  std::optional<std::string> partial_path;  // Unset if everything below it is selected.
};

class TreeCutter {
 public:
  TreeCutter(const TreeEncoder& encoder, const git::SparseProfile& profile)
      : encoder_(encoder), profile_(profile) {}

  TreeCut cut(TreeOrdinals roots) {
    const SelectedDirectory root{
        roots, profile_.is_full() ? std::nullopt : std::optional<std::string>("")};
    collect_client_trees(root);
    for (pending_.push_back(root); !pending_.empty(); pending_.pop_front()) {
      add_directory(pending_.front());
    }
    if (cut_.pieces.empty() && !key_.parts.empty() && piece_.edit_bytes <= kMaxInlinedEditBytes) {
      piece_.inlined = key_.build_piece(encoder_);
      piece_.inlined.shrink_to_fit();
    }
    finish_piece();
    return std::move(cut_);
  }

 private:
  void collect_client_trees(const SelectedDirectory& root) {
    std::vector<SelectedDirectory> removed;
    bool has_new_directory = false;
    walk_directories(
        {root}, [&](std::span<const TreeOrdinals> pairs, std::span<const Ordinal> removed_trees) {
          for (const TreeOrdinals pair : pairs) {
            if (pair.base == kNoTree) {
              has_new_directory = true;
            } else {
              covered_trees_.insert(pair.base);
            }
          }
          for (const Ordinal tree : removed_trees) {
            removed.push_back({{.target = tree}});
          }
        });
    if (has_new_directory) {
      walk_directories(std::move(removed),
                       [&](std::span<const TreeOrdinals> pairs, std::span<const Ordinal>) {
                         for (const TreeOrdinals pair : pairs) {
                           covered_trees_.insert(pair.target);
                         }
                       });
    }
  }

  // Calls visit(pairs, removed_trees) until it has seen every selected pair below `level`.
  void walk_directories(std::vector<SelectedDirectory> level, auto visit) {
    absl::flat_hash_set<std::pair<Ordinal, Ordinal>> split_pairs;
    while (!level.empty()) {
      const std::vector<SubtreePointer> subtrees = get_subtrees(level);
      std::vector<SelectedDirectory> next_level;
      for (size_t index = 0; index < level.size(); ++index) {
        const auto& [trees, partial_path] = level[index];
        if (subtrees[index] && !subtrees[index]->is_split()) {
          visit(subtrees[index]->trees, subtrees[index]->removed);
        } else if (partial_path || split_pairs.emplace(trees.base, trees.target).second) {
          const auto tree = encoder_.get_tree(trees);
          // The client may lack a removed subtree of a partly selected directory.
          visit({&trees, 1}, partial_path ? std::span<const Ordinal>() : tree->removed);
          for (const EncodedTree::Child& child : tree->children) {
            if (std::optional<SelectedDirectory> selected = select_child(level[index], child)) {
              next_level.push_back(std::move(*selected));
            } else {
              visit(std::span(&child.trees, 1), std::span<const Ordinal>());
            }
          }
        }
      }
      level = std::move(next_level);
    }
  }

  // The result is null for a partly selected directory. The first request after a large merge has
  // thousands of misses, which other requests wait for, so it builds them on all cores.
  std::vector<SubtreePointer> get_subtrees(std::span<const SelectedDirectory> directories) {
    std::vector<SubtreePointer> subtrees(directories.size());
    std::vector<size_t> missed_indexes;
    for (size_t index = 0; index < directories.size(); ++index) {
      if (!directories[index].partial_path) {
        subtrees[index] = encoder_.find_subtree(directories[index].trees);
        if (!subtrees[index]) {
          missed_indexes.push_back(index);
        }
      }
    }

    const auto build_subtree = [&](size_t miss) {
      const size_t index = missed_indexes[miss];
      subtrees[index] = encoder_.get_subtree(directories[index].trees);
    };
    if (missed_indexes.size() >= kMinParallelMissCount) {
      tbb::parallel_for(size_t{0}, missed_indexes.size(), build_subtree);
    } else {
      for (size_t miss = 0; miss < missed_indexes.size(); ++miss) {
        build_subtree(miss);
      }
    }
    return subtrees;
  }

  std::optional<SelectedDirectory> select_child(const SelectedDirectory& parent,
                                                const EncodedTree::Child& child) {
    if (++visited_count_ > kMaxVisitedDirectoryCount) {
      throw Error(ErrorCode::limit_exceeded, "the trees exceed the limit of {} directories",
                  kMaxVisitedDirectoryCount);
    }
    if (!parent.partial_path) {
      return SelectedDirectory{child.trees};
    }
    std::string path = join_path(*parent.partial_path, child.name);
    switch (profile_.get_coverage(path)) {
      case git::Coverage::full:
        return SelectedDirectory{child.trees};
      case git::Coverage::partial:
        return SelectedDirectory{child.trees, std::move(path)};
      case git::Coverage::none:
        break;
    }
    return std::nullopt;
  }

  void add_directory(const SelectedDirectory& directory) {
    const bool is_new = covered_trees_.insert(directory.trees.target);
    if (!is_new && !directory.partial_path) {
      return;
    }
    const auto tree = encoder_.get_tree(directory.trees);
    const TreePair ids{encoder_.get_id(directory.trees.base),
                       encoder_.get_id(directory.trees.target)};
    if (is_new) {
      add_item(ids, 0, {&directory.trees, 1}, tree->encoding.bytes.size(), tree->content_bytes);
    }
    std::vector<size_t> unselected_indexes;
    for (size_t index = 0; index < tree->children.size(); ++index) {
      std::optional<SelectedDirectory> child = select_child(directory, tree->children[index]);
      if (!child) {
        unselected_indexes.push_back(index);
        continue;
      }
      const SubtreePointer subtree =
          child->partial_path ? nullptr : encoder_.get_subtree(child->trees);
      if (subtree && try_cover(*subtree)) {
        add_item(ids, index + 1, subtree->trees, subtree->encoding.size(), subtree->content_bytes);
      } else {
        pending_.push_back(std::move(*child));
      }
    }
    // A sparse index names these, and Git fetches each absent one whenever it writes the index.
    for (const size_t index : unselected_indexes) {
      const TreeOrdinals trees = tree->children[index].trees;
      if (covered_trees_.insert(trees.target)) {
        const auto child = encoder_.get_tree(trees);
        add_item(ids, tree->children.size() + index + 1, {&trees, 1}, child->encoding.bytes.size(),
                 child->content_bytes);
      }
    }
  }

  // Returns false, and changes nothing, if `subtree` must be sent in parts.
  bool try_cover(const EncodedSubtree& subtree) {
    const auto is_covered = [&](TreeOrdinals pair) { return covered_trees_.contains(pair.target); };
    if (subtree.is_split() || std::ranges::any_of(subtree.trees, is_covered)) {
      return false;
    }
    for (const TreeOrdinals pair : subtree.trees) {
      covered_trees_.insert(pair.target);
    }
    return true;
  }

  void add_item(const TreePair& ids, uint64_t item, std::span<const TreeOrdinals> pairs,
                uint64_t edit_bytes, uint64_t content_bytes) {
    std::vector<SlicePart>& parts = key_.parts;
    if (parts.empty() || parts.back().trees != ids || parts.back().end != item) {
      if (parts.size() == SliceKey::kMaxPartCount) {
        finish_piece();
      }
      parts.push_back({.trees = ids, .begin = item});
    }
    parts.back().end = item + 1;
    std::ranges::transform(pairs, std::back_inserter(cut_.trees), &TreeOrdinals::target);
    piece_.tree_count += pairs.size();
    // An item that is not nested starts with two ids.
    piece_.edit_bytes += 2 * ids.target.get_bytes().size() + edit_bytes;
    piece_.content_bytes += content_bytes;
    if (piece_.content_bytes >= kPieceContentBytes) {
      finish_piece();
    }
  }

  void finish_piece() {
    if (!key_.parts.empty()) {
      piece_.key = std::exchange(key_, {}).encode();
      cut_.pieces.push_back(std::exchange(piece_, {}));
    }
  }

  const TreeEncoder& encoder_;
  const git::SparseProfile& profile_;
  uint64_t visited_count_ = 0;
  SparseBitset covered_trees_;  // The client has them, or a piece does.
  std::deque<SelectedDirectory> pending_;
  TreeCut cut_;

  // The piece in progress.
  TreePieceKey key_;
  wire::BundlePiece piece_;
};

}  // namespace

std::shared_ptr<const TreeCut> cut_trees(const TreeEncoder& encoder, TreeOrdinals roots,
                                         const git::SparseProfile& profile) {
  if (roots.target == kNoTree || roots.target == roots.base) {
    return std::make_shared<const TreeCut>();
  }
  const auto create_cut = [&] { return TreeCutter(encoder, profile).cut(roots); };
  return profile.is_full() ? encoder.get_cut(roots, create_cut)
                           : std::make_shared<const TreeCut>(create_cut());
}

}  // namespace weir::server
