#include "graph/index/tree_changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "git/tree.h"

namespace weir::graph {
namespace {

using storage::Ordinal;

constexpr size_t kMaxNameBytes = 256 * kMebibyte;
// Threads share the budget, so each takes this many paths at a time.
constexpr int64_t kPathsPerReservation = 64;
// A directory of this size costs more to read than one path, which matters if it repeats.
constexpr size_t kMinWideDirectoryBytes = 4 * kKibibyte;
constexpr size_t kTypicalEntryBytes = 32;

using OrdinalList = absl::InlinedVector<Ordinal, 2>;

// The entries of one base directory that have not been compared yet.
struct BaseCursor {
  storage::ContentPointer content;
  ByteView remaining;
};

class ChangeFinder {
 public:
  ChangeFinder(const storage::ObjectReader& reader, PathBudget& budget)
      : reader_(reader), algorithm_(reader.get_algorithm()), budget_(budget) {}
  ~ChangeFinder() { budget_.spend(-reserved_path_count_); }

  std::optional<TreeChanges> find_changes(Ordinal tree, std::span<const Ordinal> base_trees) {
    changes_.items.push_back({.object = tree, .is_tree = true});
    if (!compare_directory(0, base_trees, 0)) {
      return std::nullopt;
    }
    mark_moved_items();
    return std::move(changes_);
  }

 private:
  // Appends the changes below the item at `index`. Returns false past a limit.
  bool compare_directory(uint32_t index, std::span<const Ordinal> base_trees, size_t path_size) {
    const TreeChanges::Item directory = changes_.items[index];
    if (directory.depth >= git::kMaxTreeDepth || path_size > git::kMaxDirectoryPathBytes) {
      return false;
    }
    absl::InlinedVector<BaseCursor, 2> cursors;
    for (const Ordinal base_tree : base_trees) {
      const storage::ContentPointer content = reader_.read_content(base_tree);
      cursors.push_back({content, *content});
    }
    const storage::ContentPointer content = reader_.read_content(directory.object);
    if (content->size() >= kMinWideDirectoryBytes &&
        !wide_directories_.insert(directory.object).second &&
        !try_spend(content->size() / kTypicalEntryBytes)) {
      return false;
    }
    for (ByteView remaining = *content; !remaining.empty();) {
      const ByteView start = remaining;
      const git::TreeEntry entry = git::take_tree_entry(algorithm_, remaining);
      const ByteView encoded_entry = start.substr(0, start.size() - remaining.size());
      OrdinalList old_objects;
      bool is_inherited = entry.is_gitlink();
      for (BaseCursor& cursor : cursors) {
        is_inherited |= advance_past(cursor, entry, encoded_entry, old_objects);
      }
      if (!is_inherited && !add_entry(index, entry, old_objects, path_size)) {
        return false;
      }
    }
    for (const BaseCursor& cursor : cursors) {
      for (const git::TreeEntry& entry : git::TreeView(algorithm_, cursor.remaining)) {
        record_removal(entry);
      }
    }
    return true;
  }

  // Returns whether the base has the object of `entry` under its name. If the base has another
  // object of the same type there, appends that to `old_objects`.
  bool advance_past(BaseCursor& cursor, const git::TreeEntry& entry, ByteView encoded_entry,
                    OrdinalList& old_objects) {
    while (!cursor.remaining.empty()) {
      if (cursor.remaining.starts_with(encoded_entry)) {
        cursor.remaining.remove_prefix(encoded_entry.size());
        return true;
      }
      ByteView rest = cursor.remaining;
      const git::TreeEntry old_entry = git::take_tree_entry(algorithm_, rest);
      const std::strong_ordering order = git::compare_tree_entries(old_entry, entry);
      if (order > 0) {
        return false;
      }
      cursor.remaining = rest;
      if (order < 0 || old_entry.is_gitlink()) {
        record_removal(old_entry);
      } else if (old_entry.id == entry.id) {
        return true;
      } else {
        old_objects.push_back(reader_.get_ordinal(old_entry.id));
        return false;
      }
    }
    return false;
  }

  bool add_entry(uint32_t parent_index, const git::TreeEntry& entry, const OrdinalList& old_objects,
                 size_t parent_path_size) {
    const auto index = static_cast<uint32_t>(changes_.items.size());
    if (index == kMaxTreeChangeCount || changes_.names.size() > kMaxNameBytes || !try_spend(1)) {
      return false;
    }
    changes_.items.push_back({
        .object = reader_.get_ordinal(entry.id),
        .parent_index = parent_index,
        .name_offset = static_cast<uint32_t>(changes_.names.size()),
        .name_size = static_cast<uint32_t>(entry.name.size()),
        .depth = static_cast<uint16_t>(changes_.items[parent_index].depth + 1),
        .is_tree = entry.is_tree(),
    });
    changes_.names += entry.name;
    has_new_path_ |= old_objects.empty();
    return !entry.is_tree() ||
           compare_directory(index, old_objects, parent_path_size + entry.name.size() + 1);
  }

  bool try_spend(int64_t path_count) {
    if (reserved_path_count_ < path_count) {
      const int64_t count = std::max(path_count, kPathsPerReservation);
      if (!budget_.try_spend(count)) {
        return false;
      }
      reserved_path_count_ += count;
    }
    reserved_path_count_ -= path_count;
    return true;
  }

  void record_removal(const git::TreeEntry& entry) {
    if (!entry.is_gitlink() && removed_entries_.size() < kMaxTreeChangeCount) {
      removed_entries_.emplace_back(reader_.get_ordinal(entry.id), entry.is_tree());
    }
  }

  // Without this, renaming a directory would send all its files again.
  void mark_moved_items() {
    if (!has_new_path_ || removed_entries_.empty()) {
      return;
    }
    absl::flat_hash_set<Ordinal> removed_objects;
    while (!removed_entries_.empty() && removed_objects.size() < kMaxTreeChangeCount) {
      const auto [object, is_tree] = removed_entries_.back();
      removed_entries_.pop_back();
      if (removed_objects.insert(object).second && is_tree) {
        const storage::ContentPointer content = reader_.read_content(object);
        for (const git::TreeEntry& entry : git::TreeView(algorithm_, *content)) {
          record_removal(entry);
        }
      }
    }
    for (TreeChanges::Item& item : changes_.items) {
      item.is_moved = removed_objects.contains(item.object);
    }
  }

  const storage::ObjectReader& reader_;
  const git::HashAlgorithm algorithm_;
  PathBudget& budget_;
  int64_t reserved_path_count_ = 0;  // Taken from `budget_` and not yet used.
  absl::flat_hash_set<Ordinal> wide_directories_;
  TreeChanges changes_;
  std::vector<std::pair<Ordinal, bool>> removed_entries_;  // The object, and whether it is a tree.
  bool has_new_path_ = false;
};

}  // namespace

std::string TreeChanges::get_path(const Item& item) const {
  std::string path(get_name(item));
  for (uint32_t index = item.parent_index; index != 0; index = items[index].parent_index) {
    path.insert(0, 1, '/').insert(0, get_name(items[index]));
  }
  return path;
}

std::optional<TreeChanges> compute_tree_changes(const storage::ObjectReader& reader, Ordinal tree,
                                                std::span<const Ordinal> base_trees,
                                                PathBudget& budget) {
  if (std::ranges::find(base_trees, tree) != base_trees.end()) {
    return TreeChanges();
  }
  return ChangeFinder(reader, budget).find_changes(tree, base_trees);
}

}  // namespace weir::graph
