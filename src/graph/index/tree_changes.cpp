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
// Work that adds no path is measured in scanned bytes of trees. This many cost one path.
constexpr uint64_t kScannedBytesPerPath = 4 * kKibibyte;
// The cost of an entry that differs but adds no path, such as a removed one.
constexpr uint64_t kScannedBytesPerDifference = 512;
// The cost of reading a tree, besides its size.
constexpr uint64_t kScannedBytesPerRead = 256;
// The first comparison of a tree may scan this many times its size for free.
constexpr uint64_t kFreeScanFactor = 8;

using OrdinalList = absl::InlinedVector<Ordinal, 2>;

// An entry of a directory whose object none of the bases so far has under its name.
struct ChangedEntry {
  git::TreeEntry entry;
  OrdinalList old_objects;  // What those bases have there, if it is of the same type.
};

// A ChangedEntry that does not point into its directory's content.
struct PendingEntry {
  Ordinal object;
  uint32_t name_offset;  // In TreeChanges::names.
  uint32_t name_size;
  bool is_tree;
  OrdinalList old_objects;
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
    compare_directory(0, base_trees, 0);
    mark_moved_items();
    return is_past_limit_ ? std::nullopt : std::optional(std::move(changes_));
  }

 private:
  // Appends the changes below the item at `index`. All that the recursion holds has been charged.
  void compare_directory(uint32_t index, std::span<const Ordinal> base_trees, size_t path_size) {
    const TreeChanges::Item directory = changes_.items[index];
    is_past_limit_ |=
        directory.depth >= git::kMaxTreeDepth || path_size > git::kMaxDirectoryPathBytes;
    for (const PendingEntry& entry : list_pending_entries(directory.object, base_trees)) {
      if (is_past_limit_) {
        return;
      }
      const auto entry_index = static_cast<uint32_t>(changes_.items.size());
      changes_.items.push_back({
          .object = entry.object,
          .parent_index = index,
          .name_offset = entry.name_offset,
          .name_size = entry.name_size,
          .depth = static_cast<uint16_t>(directory.depth + 1),
          .is_tree = entry.is_tree,
      });
      has_new_path_ |= entry.old_objects.empty();
      if (entry.is_tree) {
        compare_directory(entry_index, entry.old_objects, path_size + entry.name_size + 1);
      }
    }
  }

  std::vector<PendingEntry> list_pending_entries(Ordinal tree,
                                                 std::span<const Ordinal> base_trees) {
    if (!try_charge_comparison(tree, base_trees)) {
      return {};
    }
    const storage::ContentPointer content = reader_.read_content(tree);
    std::vector<ChangedEntry> changes = list_changes(
        base_trees.empty() ? ByteView() : ByteView(*reader_.read_content(base_trees.front())),
        *content);
    for (const Ordinal base_tree : base_trees | std::views::drop(1)) {
      if (is_past_limit_) {
        return {};
      }
      const std::vector<ChangedEntry> others =
          list_changes(*reader_.read_content(base_tree), *content);
      const size_t listed_count = changes.size() + others.size();
      changes = intersect_changes(std::move(changes), others);
      release_entries(listed_count - changes.size());
    }
    is_comparison_free_ = false;
    std::vector<PendingEntry> entries;
    entries.reserve(is_past_limit_ ? 0 : changes.size());
    for (ChangedEntry& change : changes) {
      const std::string_view name = change.entry.name;
      is_past_limit_ |= changes_.names.size() > kMaxNameBytes;
      if (!try_spend(get_name_cost(name))) {
        return {};
      }
      entries.push_back({reader_.get_ordinal(change.entry.id),
                         static_cast<uint32_t>(changes_.names.size()),
                         static_cast<uint32_t>(name.size()), change.entry.is_tree(),
                         std::move(change.old_objects)});
      changes_.names += name;
    }
    return entries;
  }

  // Called before the trees are read, so that a comparison past the budget costs nothing.
  bool try_charge_comparison(Ordinal tree, std::span<const Ordinal> base_trees) {
    const uint64_t size = reader_.get_size(tree);
    const bool is_wide = size >= kMinWideDirectoryBytes;
    if (is_wide && !wide_directories_.insert(tree).second) {
      try_spend(static_cast<int64_t>(size / kTypicalEntryBytes));
    }
    uint64_t scanned_bytes = size;
    for (const Ordinal base_tree : base_trees) {
      scanned_bytes += kScannedBytesPerRead + reader_.get_size(base_tree);
    }
    const uint64_t free_bytes =
        kFreeScanFactor *
        (is_wide && budget_.record_comparison(tree) ? size : kMinWideDirectoryBytes);
    is_comparison_free_ = scanned_bytes <= free_bytes;
    return try_charge_scan(scanned_bytes - std::min(scanned_bytes, free_bytes));
  }

  // The result is in the order of `content`, and points into it. Each entry has cost one path.
  std::vector<ChangedEntry> list_changes(ByteView base_content, ByteView content) {
    std::vector<ChangedEntry> changes;
    const auto visit = [&](const git::TreeEntry* old_entry, const git::TreeEntry* new_entry) {
      const bool is_new = old_entry == nullptr || old_entry->is_gitlink();
      if (new_entry == nullptr) {
        record_removal(*old_entry);
      } else if (new_entry->is_gitlink() || (!is_new && old_entry->id == new_entry->id)) {
        try_charge_differences(1);
      } else if (try_charge_entry()) {
        changes.push_back(
            {*new_entry, is_new ? OrdinalList() : OrdinalList{reader_.get_ordinal(old_entry->id)}});
      }
    };
    git::diff_tree_entries(algorithm_, base_content, content, visit);
    return changes;
  }

  bool try_charge_entry() {
    is_past_limit_ |= ++entry_count_ >= kMaxTreeChangeCount;
    return try_spend(1);
  }

  // For listed entries that do not become items.
  void release_entries(size_t count) {
    if (!is_past_limit_) {
      entry_count_ -= count;
      reserved_path_count_ += static_cast<int64_t>(count);
      try_charge_differences(count);
    }
  }

  // A merge differs from each parent in all that the other side has changed, merge after merge.
  bool try_charge_differences(size_t count) {
    return try_charge_scan(is_comparison_free_ ? 0 : count * kScannedBytesPerDifference);
  }

  bool try_charge_scan(uint64_t byte_count) {
    uncharged_bytes_ += byte_count;
    const auto path_count = static_cast<int64_t>(uncharged_bytes_ / kScannedBytesPerPath);
    uncharged_bytes_ %= kScannedBytesPerPath;
    return try_spend(path_count);
  }

  // After one failure, every call fails.
  bool try_spend(int64_t path_count) {
    if (!is_past_limit_ && reserved_path_count_ < path_count) {
      const int64_t count = std::max(path_count, kPathsPerReservation);
      is_past_limit_ = !budget_.try_spend(count);
      reserved_path_count_ += is_past_limit_ ? 0 : count;
    }
    reserved_path_count_ -= is_past_limit_ ? 0 : path_count;
    return !is_past_limit_;
  }

  void record_removal(const git::TreeEntry& entry) {
    if (try_charge_differences(1) && !entry.is_gitlink() &&
        removed_entries_.size() < kMaxTreeChangeCount) {
      removed_entries_.emplace_back(reader_.get_ordinal(entry.id), entry.is_tree());
    }
  }

  // Without this, renaming a directory would send all its files again.
  void mark_moved_items() {
    if (!has_new_path_ || removed_entries_.empty()) {
      return;
    }
    absl::flat_hash_set<Ordinal> removed_objects;
    while (!is_past_limit_ && !removed_entries_.empty() &&
           removed_objects.size() < kMaxTreeChangeCount) {
      const auto [object, is_tree] = removed_entries_.back();
      removed_entries_.pop_back();
      reserve_next_slot(removed_objects);
      if (removed_objects.insert(object).second && is_tree &&
          try_charge_scan(kScannedBytesPerRead + reader_.get_size(object))) {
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
  uint64_t uncharged_bytes_ = 0;     // Scanned bytes that do not yet add up to a path.
  size_t entry_count_ = 0;           // The items, and the listed entries that may become items.
  bool is_past_limit_ = false;
  bool is_comparison_free_ = false;  // The current one is within its free scan.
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
