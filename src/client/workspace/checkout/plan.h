// Plans a checkout: the two-way merge of `git read-tree -m HEAD TARGET`, limited to a sparse
// profile. It never reads trees that are equal on both sides or outside the profile.

#pragma once

#include <functional>

#include "client/workspace/checkout/file_change.h"
#include "client/workspace/index/encoded_index.h"
#include "git/sparse_profile.h"

namespace weir::client {

struct PlanOptions {
  std::optional<git::ObjectId> head_tree;  // Unset on an unborn branch.
  git::ObjectId target_tree;
  git::SparseProfile profile;
  // Visits unchanged directories too, because the index may not follow `profile` yet.
  bool reapplies_profile = false;
  // Stores each directory outside the profile as one index entry.
  bool uses_sparse_index = true;
  // False if sparse checkout is off. A skip-worktree bit is then the user's, and stays.
  bool is_sparse = true;
  // The result is the target whatever is staged, and the files of dirty records are written again.
  bool is_forced = false;
  bool assumes_unchanged = false;  // core.ignoreStat, which sets that bit in new entries.
  // Whether the working tree has an entry at a path that the index skips. Git then treats the path
  // as checked out. Thread-safe.
  std::function<bool(std::string_view path)> is_present = [](std::string_view) { return false; };
  // Whether that entry is a directory. Thread-safe.
  std::function<bool(std::string_view path)> is_directory = [](std::string_view) { return false; };

  // These two let an undo restore the index, and not only the tree of HEAD.
  bool lists_adopted_staged_paths = false;
  // Sorted paths whose state in the index stays, although it is that of `head_tree`.
  std::span<const std::string> kept_staged_paths;

  // The commits of the two trees. They only choose the bundles, so a wrong one costs only time.
  std::optional<git::ObjectId> head_commit;
  std::optional<git::ObjectId> target_commit;
};

struct WorkingTreePlan {
  EncodedIndex index;               // After the checkout. Records to be written have no stat data.
  std::vector<FileChange> changes;  // Sorted by path.
  // Staged changes that the checkout would lose. `index` keeps them, and lacks those entries of
  // the target that cannot exist beside them.
  std::vector<Conflict> conflicts;
  // If the options ask for them: the sorted paths whose staged change equals the target's.
  std::vector<std::string> adopted_staged_paths;
  // Trees that are needed and absent. If there are any, the other fields are meaningless.
  std::vector<git::ObjectId> missing_trees;
};

// `index` has no unmerged entry unless the plan is forced. Throws invalid_input, naming the path,
// for a tree entry that is unsafe to write or that the file system cannot hold.
WorkingTreePlan plan_checkout(const git::ObjectSource& objects, const EncodedIndex& index,
                              const PlanOptions& options);

}  // namespace weir::client
