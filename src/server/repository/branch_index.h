#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "graph/history_index.h"
#include "server/repository/repository.h"

namespace weir::server {

// Finds the branches that reach a commit, or that have dropped it. It is derived from the ref
// changes of one Repository object, and each query first reads the new ones. Every branch and every
// retained change is read only by the first call, and after the protected patterns have changed.
// An answer may reflect changes after its `snapshot`. Thread-safe.
//
// A query takes stored commits, and walks only the history that was indexed after the oldest. Where
// it takes a list, that is not empty and starts with the newest, and the first match is returned.
class BranchIndex {
 public:
  // `history` must outlive the index.
  explicit BranchIndex(graph::HistoryIndex& history) : history_(history) {}

  // Does ahead of time what the next query would do first.
  void read_ref_changes(const Snapshot& snapshot);

  struct Match {
    git::ObjectId commit;
    std::string branch;
  };

  // Matches a commit that the default branch or a protected branch other than `target` reaches.
  // Throws invalid_input if there is no match and one of those branches is unreadable, unless
  // its last change has an id up to `last_excluded_id`, when none of `commits` was stored.
  std::optional<Match> find_protected_commit(const Snapshot& snapshot, const std::string& target,
                                             std::span<const git::ObjectId> commits,
                                             std::optional<uint64_t> last_excluded_id);

  // Matches a commit that `target` reached before a retained change that was no fast-forward.
  std::optional<Match> find_dropped_commit(const Snapshot& snapshot, const std::string& target,
                                           std::span<const git::ObjectId> commits);

  // Whether a branch reaches each of `commits`, which may be in any order.
  bool are_on_branches(const Snapshot& snapshot, std::span<const git::ObjectId> commits);

  // Erases those of `commits` that a branch reaches.
  void erase_reached_commits(const Snapshot& snapshot, graph::CommitSet& commits);

 private:
  using Tips = absl::flat_hash_map<graph::CommitPosition, std::string_view>;  // To a branch.

  // The positions of a set of branches, in both directions.
  struct BranchTips {
    absl::flat_hash_map<std::string, graph::CommitPosition> by_branch;
    absl::btree_set<std::pair<graph::CommitPosition, std::string>> by_position;

    // `positions` has one element, or none to remove `branch`.
    void set_tip(const std::string& branch, const graph::CommitList& positions);
    Tips list_tips(graph::CommitPosition min_position, std::string_view excluded_branch) const;
  };

  // What the index was built for.
  struct Basis {
    uint64_t ref_history_start_id = 0;
    std::string default_branch;
    std::vector<std::string> protection_patterns;

    bool operator==(const Basis&) const = default;
  };

  // The callers of these hold `mutex_`.
  void update_index(const Snapshot& snapshot);
  Tips list_rewound_tips(const Snapshot& snapshot, const std::string& target);

  graph::CommitList get_positions(const Snapshot& snapshot,
                                  std::span<const git::ObjectId> commits) const;
  std::optional<Match> find_reached_commit(const Snapshot& snapshot, const Tips& tips,
                                           const graph::CommitList& commits) const;

  graph::HistoryIndex& history_;

  std::mutex mutex_;  // Guards the fields below.
  std::optional<Basis> basis_;
  uint64_t last_change_id_ = 0;  // The changes up to it have been read.
  BranchTips protected_tips_;    // The default branch is one of them.
  BranchTips all_tips_;
  // The branches with an unreadable commit. They reach nothing, which permits no more than the true
  // answer would, except in find_protected_commit(). Each query reads them again.
  absl::flat_hash_map<std::string, git::ObjectId> unreadable_tips_;
  absl::btree_set<std::string> unreadable_protected_branches_;
  // The branch and id of each change that is not yet known to be a fast-forward.
  absl::btree_set<std::pair<std::string, uint64_t>> possible_rewinds_;
  size_t pruned_rewind_count_ = 0;  // Its size when the expired changes were last erased.
};

}  // namespace weir::server
