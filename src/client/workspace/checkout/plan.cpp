#include "client/workspace/checkout/plan.h"

#include <absl/container/flat_hash_set.h>
#include <tbb/concurrent_vector.h>
#include <tbb/parallel_for.h>

#include <atomic>

#include "client/workspace/checkout/chunked_list.h"
#include "client/workspace/checkout/directory_listing.h"
#include "client/workspace/paths.h"
#include "git/repetition_guard.h"
#include "util/text.h"

namespace weir::client {
namespace {

using Entries = std::span<const IndexEntry>;
using Version = std::optional<git::PathEntry>;

// A smaller plan takes less time than starting oneTBB's workers.
constexpr size_t kMinDirectoryCountForWorkers = 400;

struct DirectoryPlan {
  ChunkedList<IndexEntry> entries;
  ChunkedList<FileChange> changes;
  CacheTree cache_tree;
  bool equals_target = true;  // `entries` are known to be those of the target tree.
  bool has_checked_out_file = false;

  void add_entry(IndexEntry entry) {
    has_checked_out_file |= !entry.skips_worktree;
    entries.push_back(std::move(entry));
  }

  void add_subdirectory(std::string_view name, DirectoryPlan&& child) {
    equals_target &= child.equals_target;
    has_checked_out_file |= child.has_checked_out_file;
    if (child.entries.size() > 0) {
      child.cache_tree.name = name;
      cache_tree.children.push_back(std::move(child.cache_tree));
    }
    entries.append(std::move(child.entries));
    changes.append(std::move(child.changes));
  }
};

Version get_version(const IndexEntry* entry) {
  return entry == nullptr ? Version() : git::PathEntry{entry->mode, entry->id};
}

void check_name_lengths(std::string_view path) {
  for (std::string_view part = path; part.size() > kMaxFileNameBytes;
       part = get_parent_prefix(part)) {
    if (get_base_name(part).size() > kMaxFileNameBytes) {
      throw Error(ErrorCode::invalid_input, "cannot check out {}: a name is longer than {} bytes",
                  quote_text(path), kMaxFileNameBytes);
    }
  }
}

// Plans a directory whose entries stay as they are.
DirectoryPlan keep_directory(const MergedEntry& directory, const CacheTree* cache_tree) {
  DirectoryPlan plan;
  const Entries entries = directory.index_entries;
  if (entries.size() == 1) {
    // It may come from expand_sparse_directory(), whose result does not outlive the parent's plan.
    plan.add_entry(entries.front());
  } else {
    plan.entries.append_borrowed(entries);
    plan.has_checked_out_file = !std::ranges::all_of(entries, &IndexEntry::skips_worktree);
  }
  if (cache_tree != nullptr) {
    plan.cache_tree = *cache_tree;
  }
  plan.equals_target = directory.target && plan.cache_tree.id == directory.target->id;
  return plan;
}

// Replaces the entries of `plan` by one that stands for all of `tree`.
void collapse_directory(const std::string& prefix, const Version& tree, DirectoryPlan& plan) {
  plan.entries = {};
  plan.cache_tree = {};
  if (tree) {
    plan.add_entry({.path = prefix, .id = tree->id, .mode = tree->mode, .skips_worktree = true});
    plan.cache_tree = {.id = tree->id, .entry_count = 1};
  }
}

// A nested parallel_for takes several times the stack of a call, and a worker thread has 4 MiB.
constexpr ptrdiff_t kMaxParallelDepth = 32;

class Planner {
 public:
  Planner(const git::ObjectReader& objects, const PlanOptions& options)
      : objects_(objects),
        options_(options),
        guard_(objects, {options.target_tree, options.head_tree.value_or(git::ObjectId())}) {}

  CheckoutPlan plan(const Index& index) {
    MergedEntry root{.is_directory = true, .index_entries = index.entries};
    root.target = {git::kModeTree, options_.target_tree};
    if (options_.head_tree) {
      root.head = {git::kModeTree, *options_.head_tree};
    }
    DirectoryPlan plan = plan_directory("", root, &index.cache_tree);
    return {.index = {std::move(plan.entries).flatten(), std::move(plan.cache_tree)},
            .changes = std::move(plan.changes).flatten(),
            .conflicts = {conflicts_.begin(), conflicts_.end()},
            .missing_trees = {missing_trees_.begin(), missing_trees_.end()}};
  }

 private:
  DirectoryPlan plan_directory(const std::string& prefix, const MergedEntry& directory,
                               const CacheTree* cache_tree) {
    if (directory.head == directory.target && !options_.reapplies_profile) {
      return keep_directory(directory, cache_tree);
    }
    const bool is_included =
        options_.profile.get_coverage(strip_trailing_slash(prefix)) != git::Coverage::none;
    const bool may_collapse = !is_included && options_.uses_sparse_index;
    const Entries entries = directory.index_entries;
    const bool is_collapsed = entries.size() == 1 && entries.front().path == prefix;
    const Version collapsed_tree = is_collapsed ? get_version(&entries.front()) : Version();

    DirectoryPlan plan;
    const bool is_unstaged = collapsed_tree == directory.head || collapsed_tree == directory.target;
    if (!may_collapse || !(is_collapsed || entries.empty()) || !is_unstaged) {
      const std::vector<IndexEntry> expanded =
          expand_sparse_directory(objects_.get_algorithm(), prefix, read_tree(collapsed_tree));
      plan = merge_directory(prefix, is_collapsed ? expanded : entries, directory, cache_tree,
                             is_included);
    }
    if (may_collapse && plan.equals_target && !plan.has_checked_out_file) {
      collapse_directory(prefix, directory.target, plan);
    }
    return plan;
  }

  DirectoryPlan merge_directory(const std::string& prefix, Entries entries,
                                const MergedEntry& directory, const CacheTree* cache_tree,
                                bool is_included) {
    const Bytes head = read_tree(directory.head);
    const Bytes target = directory.target == directory.head ? head : read_tree(directory.target);
    const std::vector<MergedEntry> children =
        merge_listings(objects_.get_algorithm(), prefix, entries, head, target);

    std::vector<const MergedEntry*> subdirectories;
    for (const MergedEntry& child : children) {
      if (child.is_directory) {
        subdirectories.push_back(&child);
      }
    }
    std::vector<DirectoryPlan> subplans(subdirectories.size());
    plan_subdirectories(prefix, subdirectories.size(), [&](size_t position) {
      const MergedEntry& child = *subdirectories[position];
      subplans[position] =
          plan_directory(fmt::format("{}{}/", prefix, child.name), child,
                         cache_tree == nullptr ? nullptr : cache_tree->find_child(child.name));
    });

    DirectoryPlan plan;
    absl::flat_hash_set<std::string_view> file_names;
    auto subplan = subplans.begin();
    for (const MergedEntry& child : children) {
      const size_t previous_entry_count = plan.entries.size();
      if (child.is_directory) {
        if (subplan->entries.size() > 0 && file_names.contains(child.name)) {
          // Only a staged path can be a file where the target has a directory, or the reverse.
          conflicts_.push_back({prefix + std::string(child.name), ConflictKind::staged});
        }
        plan.add_subdirectory(child.name, std::move(*subplan++));
        continue;
      }
      plan_file(prefix, child, is_included, plan);
      if (!subplans.empty() && plan.entries.size() > previous_entry_count) {
        file_names.insert(child.name);
      }
    }
    plan.cache_tree.sort_children();
    if (plan.equals_target && directory.target) {
      plan.cache_tree.id = directory.target->id;
      plan.cache_tree.entry_count = plan.entries.size();
      // The index cannot express an empty tree, so its parent would get another id.
      plan.equals_target = plan.entries.size() > 0;
    }
    return plan;
  }

  void plan_subdirectories(std::string_view prefix, size_t count,
                           absl::FunctionRef<void(size_t)> plan_at) {
    ++merged_directory_count_;
    const bool is_deep = std::ranges::count(prefix, '/') > kMaxParallelDepth;
    size_t position = 0;
    for (; position < count && (is_deep || merged_directory_count_ < kMinDirectoryCountForWorkers);
         ++position) {
      plan_at(position);
    }
    if (position < count) {
      tbb::parallel_for(position, count, plan_at);
    }
  }

  void plan_file(const std::string& prefix, const MergedEntry& file, bool is_included,
                 DirectoryPlan& plan) {
    const IndexEntry* entry = file.index_entries.empty() ? nullptr : &file.index_entries.front();
    const Version staged = get_version(entry);
    const bool is_intent_to_add = entry != nullptr && entry->is_intent_to_add;
    const bool has_staged_change =
        is_intent_to_add || (staged != file.head && staged != file.target);
    const Version result = has_staged_change || file.head == file.target ? staged : file.target;
    const bool was_checked_out = entry != nullptr && !entry->skips_worktree;
    const bool follows_profile = result != staged || options_.reapplies_profile;
    const bool is_checked_out = result && (follows_profile ? is_included : was_checked_out);
    const bool is_lost = file.head != file.target || (was_checked_out && !is_checked_out);
    plan.equals_target &= !is_intent_to_add && result == file.target;

    if (has_staged_change && is_lost) {
      conflicts_.push_back({prefix + std::string(file.name), ConflictKind::staged});
    }
    if ((has_staged_change && is_lost) || (result == staged && is_checked_out == was_checked_out)) {
      if (entry != nullptr) {
        plan.add_entry(*entry);
      }
      return;
    }
    std::string path = prefix + std::string(file.name);
    if (is_checked_out) {
      check_name_lengths(path);
    }
    if (was_checked_out || is_checked_out) {
      plan.changes.push_back({.path = path,
                              .old_version = was_checked_out ? staged : Version(),
                              .new_version = is_checked_out ? result : Version(),
                              .old_stat = was_checked_out ? entry->stat : StatData()});
    }
    if (result) {
      plan.add_entry({.path = std::move(path),
                      .id = result->id,
                      .mode = result->mode,
                      .skips_worktree = !is_checked_out});
    }
  }

  // Returns no content for an absent version and for a missing tree, which it records.
  Bytes read_tree(const Version& version) {
    if (!version || version->id == git::get_empty_tree_id(objects_.get_algorithm())) {
      return {};
    }
    std::optional<git::Object> tree = objects_.try_read(version->id);
    if (!tree) {
      missing_trees_.push_back(version->id);
      return {};
    }
    if (tree->type != git::ObjectType::tree) {
      throw Error(ErrorCode::invalid_input, "object {} is not a tree", version->id);
    }
    guard_.record_visit(version->id, tree->data.size());
    return std::move(tree->data);
  }

  const git::ObjectReader& objects_;
  const PlanOptions& options_;
  git::RepetitionGuard guard_;
  std::atomic<size_t> merged_directory_count_ = 0;
  tbb::concurrent_vector<Conflict> conflicts_;
  tbb::concurrent_vector<git::ObjectId> missing_trees_;
};

}  // namespace

CheckoutPlan plan_checkout(const git::ObjectReader& objects, const Index& index,
                           const PlanOptions& options) {
  return Planner(objects, options).plan(index);
}

}  // namespace weir::client
