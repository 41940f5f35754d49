// The plan takes three passes over the directories, in breadth-first order, so its stack does not
// grow with the depth of the tree: merge each level, sum up from the leaves, and copy from the
// root.

#include "client/workspace/checkout/plan.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <mutex>

#include "client/store/paths.h"
#include "client/workspace/checkout/file_plan.h"
#include "git/repetition_guard.h"
#include "platform/huge_pages.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

using Records = std::span<const IndexRecord>;
using Version = std::optional<git::PathEntry>;

constexpr size_t kDirectoriesPerTask = 32;
constexpr size_t kTasksPerThread = 4;

struct DirectoryNode {
  // Set by the merge of the parent.
  std::string prefix;
  Records old_records;
  Version head;
  Version target;
  const CacheTree* old_cache_tree = nullptr;
  bool may_be_present = true;
  bool has_file_of_same_name = false;
  size_t record_position = 0;  // How many of the parent's own records and changes come first.
  size_t change_position = 0;

  // Set by its own merge.
  bool is_kept = false;  // The records stay as they are.
  bool may_collapse = false;
  std::vector<IndexRecord> expanded_records;  // Holds `old_records` if it was collapsed.
  std::vector<IndexRecord> records;           // Of its own files.
  std::vector<PlannedChange> changes;
  std::vector<DirectoryNode> children;

  // After the children are merged, the following fields cover the subdirectories too.
  bool equals_target = true;
  bool has_checked_out_file = false;
  size_t record_count = 0;
  size_t change_count = 0;
  CacheTree cache_tree;

  // Where its part of the result starts. `record_output` is null below a collapsed directory.
  bool is_collapsed = false;
  IndexRecord* record_output = nullptr;
  FileChange* change_output = nullptr;
};

class IndexPlanner {
 public:
  IndexPlanner(const git::ObjectSource& objects, const EncodedIndex& index,
               const PlanOptions& options)
      : objects_(objects),
        options_(options),
        guard_(objects, {options.target_tree, options.head_tree.value_or(git::ObjectId())}),
        root_{.old_records = index.records,
              .target = git::PathEntry{git::kModeTree, options.target_tree},
              .old_cache_tree = &index.cache_tree},
        plan_{.index = {.algorithm = index.algorithm,
                        .format = index.format,
                        .file = index.file,
                        .storage = index.storage}} {
    if (options.head_tree && !options.is_forced) {
      root_.head = {git::kModeTree, *options.head_tree};
    }
  }

  IndexPlanner(IndexPlanner&&) = delete;

  // Frees the nodes from the leaves up, without recursion.
  ~IndexPlanner() {
    for (auto node = nodes_.rbegin(); node != nodes_.rend(); ++node) {
      (*node)->children.clear();
    }
  }

  WorkingTreePlan create_plan() {
    nodes_.push_back(&root_);
    for (size_t start = 0; start < nodes_.size();) {
      const size_t end = nodes_.size();
      merge_level(std::span(nodes_).subspan(start));
      for (; start < end; ++start) {
        for (DirectoryNode& child : nodes_[start]->children) {
          nodes_.push_back(&child);
        }
      }
    }
    std::pmr::memory_resource& memory = plan_.index.add_memory();
    for (auto node = nodes_.rbegin(); node != nodes_.rend(); ++node) {
      sum_up(**node, memory);
    }
    allocate_output();
    for (DirectoryNode* node : nodes_) {
      copy_to_output(*node);
    }
    omit_blocked_entries();
    std::ranges::sort(plan_.adopted_staged_paths);
    return std::move(plan_);
  }

 private:
  void merge_level(std::span<DirectoryNode* const> level) {
    const size_t task_count = (level.size() + kDirectoriesPerTask - 1) / kDirectoriesPerTask;
    run_on_threads(task_count, choose_thread_count(task_count, kTasksPerThread), [&](size_t task) {
      std::unique_lock lock(mutex_);
      std::pmr::memory_resource& memory = plan_.index.add_memory();
      lock.unlock();
      const size_t end = std::min(level.size(), (task + 1) * kDirectoriesPerTask);
      for (size_t index = task * kDirectoriesPerTask; index < end; ++index) {
        plan_directory(*level[index], memory);
      }
    });
  }

  void plan_directory(DirectoryNode& node, std::pmr::memory_resource& memory) {
    const Records records = node.old_records;
    node.is_kept = node.head == node.target && !options_.reapplies_profile &&
                   std::ranges::none_of(records, [this](const IndexRecord& record) {
                     return record.skips_worktree() && may_change_form(record);
                   });
    if (node.is_kept) {
      keep_directory(node);
      return;
    }
    const std::string_view path = strip_trailing_slash(node.prefix);
    const bool is_included = options_.profile.get_coverage(path) != git::Coverage::none;
    node.may_collapse = !is_included && options_.uses_sparse_index;
    node.may_be_present = node.may_be_present && (is_included || options_.is_present(path));

    const bool was_collapsed = records.size() == 1 && records.front().get_path() == node.prefix;
    const Version old_tree = was_collapsed ? records.front().get_version() : Version();
    const bool is_unstaged = options_.is_forced || old_tree == node.head ||
                             (old_tree == node.target && !options_.lists_adopted_staged_paths);
    const bool has_no_file = (records.empty() || was_collapsed) && !node.may_be_present;
    if (node.may_collapse && has_no_file && is_unstaged && !has_kept_staged_path(node.prefix)) {
      return;
    }
    if (was_collapsed) {
      node.expanded_records = expand_sparse_directory(objects_.get_algorithm(), node.prefix,
                                                      read_tree(old_tree), memory);
      node.old_records = node.expanded_records;
    }
    merge_directory(node, is_included, memory);
  }

  bool has_kept_staged_path(const std::string& prefix) const {
    const auto path = std::ranges::lower_bound(options_.kept_staged_paths, prefix);
    return path != options_.kept_staged_paths.end() && path->starts_with(prefix);
  }

  // Whether `record` is to be expanded, or lies in a directory that may collapse.
  bool may_change_form(const IndexRecord& record) const {
    return options_.uses_sparse_index
               ? !options_.profile.includes_file(strip_trailing_slash(record.get_path()))
               : record.is_sparse_directory();
  }

  static void keep_directory(DirectoryNode& node) {
    node.record_count = node.old_records.size();
    node.has_checked_out_file =
        !std::ranges::all_of(node.old_records, &IndexRecord::skips_worktree);
    if (node.old_cache_tree != nullptr) {
      node.cache_tree = *node.old_cache_tree;
    }
    node.equals_target = node.target && node.cache_tree.id == node.target->id;
  }

  void merge_directory(DirectoryNode& node, bool is_included, std::pmr::memory_resource& memory) {
    const Bytes head = read_tree(node.head);
    const Bytes target = node.target == node.head ? head : read_tree(node.target);
    const std::vector<MergedEntry> entries =
        merge_listings(objects_.get_algorithm(), node.prefix, node.old_records, head, target);
    const size_t directory_count = std::ranges::count(entries, true, &MergedEntry::is_directory);
    node.children.reserve(directory_count);
    node.records.reserve(entries.size() - directory_count);

    const FileLocation location{node.prefix, is_included, node.may_be_present};
    absl::flat_hash_set<std::string_view> file_names;
    for (const MergedEntry& entry : entries) {
      if (entry.is_directory) {
        add_child(node, entry).has_file_of_same_name = file_names.contains(entry.name);
        continue;
      }
      FilePlan file = plan_file(options_, location, entry, memory);
      node.equals_target &= file.equals_target;
      if (file.loses_staged_change) {
        add_conflict(node.prefix + std::string(entry.name));
      }
      if (file.adopts_staged_change && options_.lists_adopted_staged_paths) {
        const std::scoped_lock lock(mutex_);
        plan_.adopted_staged_paths.push_back(node.prefix + std::string(entry.name));
      }
      if (file.record) {
        node.records.push_back(*file.record);
        node.has_checked_out_file |= !file.record->skips_worktree();
      }
      if (file.record && node.children.size() < directory_count) {
        file_names.insert(entry.name);
      }
      if (file.change) {
        node.changes.push_back(*file.change);
      }
    }
    node.record_count = node.records.size();
    node.change_count = node.changes.size();
  }

  static DirectoryNode& add_child(DirectoryNode& parent, const MergedEntry& entry) {
    const CacheTree* cache_tree = parent.old_cache_tree;
    return parent.children.emplace_back(DirectoryNode{
        .prefix = fmt::format("{}{}/", parent.prefix, entry.name),
        .old_records = entry.records,
        .head = entry.head,
        .target = entry.target,
        .old_cache_tree = cache_tree == nullptr ? nullptr : cache_tree->find_child(entry.name),
        .may_be_present = parent.may_be_present,
        .record_position = parent.records.size(),
        .change_position = parent.changes.size()});
  }

  void sum_up(DirectoryNode& node, std::pmr::memory_resource& memory) {
    if (node.is_kept) {
      return;
    }
    for (DirectoryNode& child : node.children) {
      node.equals_target &= child.equals_target;
      node.has_checked_out_file |= child.has_checked_out_file;
      node.record_count += child.record_count;
      node.change_count += child.change_count;
      if (child.record_count > 0) {
        child.cache_tree.name = get_base_name(child.prefix);
        node.cache_tree.children.push_back(std::move(child.cache_tree));
      }
      if (child.record_count > 0 && child.has_file_of_same_name) {
        // Only a staged path can be a file where the target has a directory, or the reverse.
        const std::string path(strip_trailing_slash(child.prefix));
        add_conflict(path);
        blocked_paths_.push_back(child.old_records.empty() ? child.prefix : path);
      }
    }
    node.cache_tree.sort_children();
    if (node.may_collapse && node.equals_target && !node.has_checked_out_file) {
      collapse_directory(node, memory);
    }
    if (node.equals_target && node.target) {
      node.cache_tree.id = node.target->id;
      node.cache_tree.entry_count = node.record_count;
      // The index cannot express an empty tree, so its parent would get another id.
      node.equals_target = node.record_count > 0;
    }
  }

  // Replaces the records of `node` by one that stands for all of its target.
  static void collapse_directory(DirectoryNode& node, std::pmr::memory_resource& memory) {
    node.is_collapsed = true;
    node.cache_tree = {};
    node.records.clear();
    if (node.target) {
      node.records.push_back(IndexRecord::create({.path = node.prefix,
                                                  .id = node.target->id,
                                                  .mode = git::kModeTree,
                                                  .skips_worktree = true},
                                                 memory));
    }
    node.record_count = node.records.size();
  }

  void allocate_output() {
    std::vector<IndexRecord>& records = plan_.index.records;
    records.reserve(root_.record_count);
    advise_huge_pages(records.data(), root_.record_count * sizeof(IndexRecord));
    records.resize(root_.record_count);
    plan_.changes.resize(root_.change_count);
    plan_.index.cache_tree = std::move(root_.cache_tree);
    root_.record_output = records.data();
    root_.change_output = plan_.changes.data();
  }

  // Copies the node's own records and changes, and leaves gaps for those of its children.
  static void copy_to_output(DirectoryNode& node) {
    const Records records = node.is_kept ? node.old_records : node.records;
    IndexRecord* record_output = node.record_output;
    if (record_output != nullptr && node.is_collapsed) {
      std::ranges::copy(records, std::exchange(record_output, nullptr));
    }
    size_t record_position = 0;
    size_t change_position = 0;
    const auto copy_until = [&](size_t record_end, size_t change_end) {
      for (; record_output != nullptr && record_position < record_end; ++record_position) {
        *record_output++ = records[record_position];
      }
      for (; change_position < change_end; ++change_position) {
        const auto& [old_record, new_record, skipped_mode] = node.changes[change_position];
        *node.change_output++ = {old_record, new_record, skipped_mode};
      }
    };
    for (DirectoryNode& child : node.children) {
      copy_until(child.record_position, child.change_position);
      child.record_output = record_output;
      child.change_output = node.change_output;
      record_output += record_output == nullptr ? 0 : child.record_count;
      node.change_output += child.change_count;
    }
    copy_until(records.size(), node.changes.size());
    node.changes = std::vector<PlannedChange>();
  }

  // The completion of an interrupted checkout writes the index in spite of conflicts.
  void omit_blocked_entries() {
    if (blocked_paths_.empty()) {
      return;
    }
    const auto is_blocked = [this](const IndexRecord& record) {
      return std::ranges::any_of(blocked_paths_, [&](const std::string& path) {
        return path.ends_with('/') ? record.get_path().starts_with(path)
                                   : record.get_path() == path;
      });
    };
    std::erase_if(plan_.index.records, is_blocked);
    std::erase_if(plan_.changes, [&](const FileChange& change) {
      return is_blocked(change.new_record ? *change.new_record : *change.old_record);
    });
    plan_.index.cache_tree = {};
  }

  void add_conflict(std::string path) {
    const std::scoped_lock lock(mutex_);
    plan_.conflicts.push_back({std::move(path), ConflictKind::staged});
  }

  // Returns no content for an absent version and for a missing tree, which it records.
  Bytes read_tree(const Version& version) {
    if (!version || version->id == git::get_empty_tree_id(objects_.get_algorithm())) {
      return {};
    }
    std::optional<git::Object> tree = objects_.try_read(version->id);
    if (!tree) {
      const std::scoped_lock lock(mutex_);
      plan_.missing_trees.push_back(version->id);
      return {};
    }
    if (tree->type != git::ObjectType::tree) {
      throw Error(ErrorCode::invalid_input, "object {} is not a tree", version->id);
    }
    guard_.record_visit(version->id, tree->data.size());
    return std::move(tree->data);
  }

  const git::ObjectSource& objects_;
  const PlanOptions& options_;
  git::RepetitionGuard guard_;
  DirectoryNode root_;
  std::vector<DirectoryNode*> nodes_;  // In breadth-first order.
  std::mutex mutex_;                   // Guards `plan_` during the merge.
  WorkingTreePlan plan_;
  // The target's files, and prefixes of its directories, whose name a staged entry has taken.
  std::vector<std::string> blocked_paths_;
};

}  // namespace

WorkingTreePlan plan_checkout(const git::ObjectSource& objects, const EncodedIndex& index,
                              const PlanOptions& options) {
  return IndexPlanner(objects, index, options).create_plan();
}

}  // namespace weir::client
