#include "graph/query/content_collector.h"

#include <absl/container/flat_hash_set.h>

#include "git/tree.h"
#include "graph/index/tree_changes.h"
#include "util/error.h"

namespace weir::graph {

ContentCollector::ContentCollector(const storage::ObjectReader& reader, const PathTable& paths,
                                   const git::ObjectFilter& filter, PathRule rule)
    : reader_(reader),
      paths_(paths),
      filter_(filter),
      rule_(std::move(rule)),
      keeps_trees_(filter.keeps_type(git::ObjectType::tree)),
      keeps_blobs_(filter.keeps_type(git::ObjectType::blob) && filter.keeps_blob_size(0)),
      trees_(reader.get_ordinal_limit()),
      blobs_(reader.get_ordinal_limit()),
      difference_budget_(reader, kQueriedPathsPerObject),
      sparse_budget_(reader, kQueriedPathsPerObject) {}

void ContentCollector::add_changes(std::span<const Change> changes) {
  for (const Change& change : changes) {
    if (!keeps_kind(change.is_tree)) {
      continue;
    }
    // A moved object was covered at its old path, unless the rule treats that path differently.
    bool is_kept = !change.is_moved;
    if (rule_.depth_limit) {
      is_kept = keeps_depth(paths_.get_entry(change.path).depth);
    } else if (rule_.sparse && !change.is_tree) {
      is_kept = rule_.sparse->is_selected(change.path);
    } else if (filter_.tree_depth_limit) {
      is_kept = true;  // The pass for the depth decides, and may have omitted the old path.
    }
    if (is_kept) {
      add_object(change.object, change.is_tree);
    }
  }
}

bool ContentCollector::try_add_difference(Ordinal tree, std::span<const Ordinal> base_trees) {
  const std::optional<TreeChanges> changes =
      compute_tree_changes(reader_, tree, base_trees, difference_budget_);
  if (!changes) {
    return false;
  }
  for (const TreeChanges::Item& item : changes->items) {
    if (!keeps_kind(item.is_tree)) {
      continue;
    }
    bool is_kept = !item.is_moved;
    if (rule_.depth_limit) {
      is_kept = keeps_depth(item.depth);
    } else if (rule_.sparse && !item.is_tree) {
      is_kept = rule_.sparse->get_patterns().selects_file(changes->get_path(item));
    } else if (filter_.tree_depth_limit) {
      is_kept = true;
    }
    if (is_kept) {
      add_object(item.object, item.is_tree);
    }
  }
  return true;
}

// Breadth first, so a tree is first met at its smallest depth and need not be read again. Only
// sparse patterns can select different blobs of the same tree at another path.
void ContentCollector::add_trees(std::span<const Ordinal> requested_trees,
                                 std::span<const Ordinal> root_trees) {
  std::vector<Directory> level;  // The directories whose entries have the current depth.
  std::vector<Directory> next_level;
  for (const Ordinal tree : requested_trees) {
    level.push_back({.tree = tree});
  }
  for (const Ordinal tree : root_trees) {
    next_level.push_back({.tree = tree});
    if (keeps_trees_) {
      trees_.add(tree);
    }
  }
  const bool depends_on_prefix = rule_.sparse && keeps_blobs_;
  absl::flat_hash_set<Ordinal> visited;
  storage::ObjectSet queued_trees;  // A level can name one subtree millions of times.
  for (uint64_t depth = 0; keeps_depth(depth) && !(level.empty() && next_level.empty()); ++depth) {
    for (const Directory& directory : level) {
      if (depends_on_prefix || visited.insert(directory.tree).second) {
        add_entries(directory, next_level, queued_trees);
      }
    }
    level = std::exchange(next_level, {});
  }
}

void ContentCollector::add_entries(const Directory& directory,
                                   std::vector<Directory>& subdirectories,
                                   storage::ObjectSet& queued_trees) {
  const storage::ContentPointer content = reader_.read_content(directory.tree);
  std::vector<git::ObjectId> blob_ids;
  for (const git::TreeEntry& entry : git::TreeView(reader_.get_algorithm(), *content)) {
    if (entry.is_gitlink() || (entry.is_blob() && !keeps_blobs_)) {
      continue;
    }
    std::string path;
    bool is_selected = true;
    if (rule_.sparse && keeps_blobs_) {
      path = directory.prefix + std::string(entry.name);
      charge_sparse_path(path, entry.is_tree());
      is_selected =
          rule_.sparse->get_patterns().match(path, entry.is_tree()).value_or(directory.is_selected);
    }
    if (entry.is_blob()) {
      if (is_selected) {
        blob_ids.push_back(entry.id);
      }
      continue;
    }
    const Ordinal tree = reader_.get_ordinal(entry.id);
    if (!path.empty() || queued_trees.addChecked(tree)) {
      subdirectories.push_back({tree, path.empty() ? path : path + '/', is_selected});
    }
    if (keeps_trees_) {
      trees_.add(tree);
    }
  }
  const std::vector<std::optional<Ordinal>> blobs = reader_.find_all(blob_ids);
  for (size_t index = 0; index < blobs.size(); ++index) {
    // A miss breaks the closure invariant; get_ordinal() then throws the error that names the blob.
    blobs_.add(blobs[index] ? *blobs[index] : reader_.get_ordinal(blob_ids[index]));
  }
}

// A directory stays in memory with its path, so a long one counts as several.
void ContentCollector::charge_sparse_path(std::string_view path, bool is_directory) {
  constexpr int64_t kTypicalPathBytes = 64;
  if (is_directory) {
    git::check_directory_path(path);
  }
  if (!sparse_budget_.try_spend(1 + (is_directory ? std::ssize(path) / kTypicalPathBytes : 0))) {
    throw Error(ErrorCode::limit_exceeded,
                "a sparse:oid filter may visit at most {} paths of this repository",
                sparse_budget_.get_total_count());
  }
}

storage::ObjectSet ContentCollector::finish() {
  storage::ObjectSet blobs = blobs_.finish();
  if (filter_.blob_size_limit) {
    OrdinalCollector large_blobs(reader_.get_ordinal_limit());
    for (const Ordinal blob : blobs) {
      if (!filter_.keeps_blob_size(reader_.get_size(blob))) {
        large_blobs.add(blob);
      }
    }
    blobs -= large_blobs.finish();
  }
  blobs |= trees_.finish();
  return blobs;
}

}  // namespace weir::graph
