#include "graph/index/tree_changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "git/tree_diff.h"
#include "util/outage.h"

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

// An entry of a directory whose object none of the bases so far has under its name.
struct ChangedEntry {
  git::TreeEntry entry;
  OrdinalList old_objects;  // What those bases have there, if it is of the same type.
};

// Both lists point into one directory's content, in its order.
std::vector<ChangedEntry> intersect_changes(std::vector<ChangedEntry> changes,
                                            const std::vector<ChangedEntry>& others) {
  const auto get_position = [](const ChangedEntry& change) { return change.entry.name.data(); };
  std::vector<ChangedEntry> common;
  for (ChangedEntry& change : changes) {
    const auto other = std::ranges::lower_bound(others, get_position(change), {}, get_position);
    if (other != others.end() && get_position(*other) == get_position(change)) {
      std::ranges::copy(other->old_objects, std::back_inserter(change.old_objects));
      common.push_back(std::move(change));
    }
  }
  return common;
}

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
    const storage::ContentPointer content = reader_.read_content(directory.object);
    if (content->size() >= kMinWideDirectoryBytes &&
        !wide_directories_.insert(directory.object).second &&
        !try_spend(content->size() / kTypicalEntryBytes)) {
      return false;
    }
    std::vector<ChangedEntry> changes = list_changes(
        base_trees.empty() ? ByteView() : ByteView(*reader_.read_content(base_trees.front())),
        *content);
    for (const Ordinal base_tree : base_trees | std::views::drop(1)) {
      changes = intersect_changes(std::move(changes),
                                  list_changes(*reader_.read_content(base_tree), *content));
    }
    return std::ranges::all_of(changes, [&](const ChangedEntry& change) {
      return add_entry(index, change.entry, change.old_objects, path_size);
    });
  }

  // The result is in the order of `content`, and points into it.
  std::vector<ChangedEntry> list_changes(ByteView base_content, ByteView content) {
    std::vector<ChangedEntry> changes;
    const auto visit = [&](const git::TreeEntry* old_entry, const git::TreeEntry* new_entry) {
      if (new_entry == nullptr) {
        record_removal(*old_entry);
        return;
      }
      if (new_entry->is_gitlink()) {
        return;
      }
      if (old_entry == nullptr || old_entry->is_gitlink()) {
        changes.push_back({*new_entry});
      } else if (old_entry->id != new_entry->id) {
        changes.push_back({*new_entry, {reader_.get_ordinal(old_entry->id)}});
      }
    };
    git::diff_tree_entries(algorithm_, base_content, content, visit);
    return changes;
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
  std::optional<TreeChanges> changes;
  run_unless_unreadable(
      [&] { changes = ChangeFinder(reader, budget).find_changes(tree, base_trees); });
  return changes;
}

}  // namespace weir::graph
