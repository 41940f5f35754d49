// Compares a tree with any number of base trees at once.

#pragma once

#include <span>
#include <vector>

#include "graph/index/path_budget.h"

namespace weir::graph {

// A tree can repeat a subtree under many names, so the number of its paths is not bounded by its
// size. This limit is about twice the paths of the largest supported working tree.
inline constexpr size_t kMaxTreeChangeCount = size_t{1} << 22;

// The trees and blobs that a tree has at a path where no base has them, parents first. The first
// item is the tree itself; there is no item if it equals a base. Gitlinks are not objects here.
struct TreeChanges {
  struct Item {
    storage::Ordinal object;
    uint32_t parent_index;  // Of the item for the containing directory. The first item has 0.
    uint32_t name_offset;
    uint32_t name_size;
    uint16_t depth;  // 0 for the first item.
    bool is_tree;
    bool is_moved;  // A base has the same object at a path where the tree no longer has it.
  };

  std::string_view get_name(const Item& item) const {
    return std::string_view(names).substr(item.name_offset, item.name_size);
  }
  std::string get_path(const Item& item) const;

  std::vector<Item> items;
  std::string names;
};

// Reads only the directories that differ from every base. Returns nullopt past kMaxTreeChangeCount,
// git::kMaxTreeDepth or git::kMaxDirectoryPathBytes, if `budget` runs out, or if a directory is
// unreadable. Its memory and time are charged to `budget`, and stay spent either way.
std::optional<TreeChanges> compute_tree_changes(const storage::ObjectReader& reader,
                                                storage::Ordinal tree,
                                                std::span<const storage::Ordinal> base_trees,
                                                PathBudget& budget);

}  // namespace weir::graph
