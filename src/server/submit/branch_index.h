#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "graph/history_index.h"
#include "server/repository/repository.h"

namespace weir::server {

// Finds the commits that a protected branch reaches, or that a branch has dropped. It is derived
// from the ref changes of one Repository object, and each query first reads the new ones. Only the
// first query, and the first after a change of the protected patterns, reads every branch and every
// retained change. Thread-safe.
//
// A query takes one or more stored commits, newest first, and returns the first that matches. It
// walks only the history that was indexed after the oldest of them.
class BranchIndex {
 public:
  // `history` must outlive the index.
  explicit BranchIndex(graph::HistoryIndex& history) : history_(history) {}

  struct Match {
    git::ObjectId commit;
    std::string branch;
  };

  // Matches a commit that the default branch or a protected branch other than `target` reaches.
  std::optional<Match> find_protected_commit(const Snapshot& snapshot, const std::string& target,
                                             std::span<const git::ObjectId> commits);

  // Matches a commit that `target` reached before a retained change that was no fast-forward.
  std::optional<Match> find_dropped_commit(const Snapshot& snapshot, const std::string& target,
                                           std::span<const git::ObjectId> commits);

 private:
  using Tips = absl::flat_hash_map<graph::CommitPosition, std::string_view>;  // To a branch.

  // What the index was built for.
  struct Basis {
    uint64_t ref_history_start_id = 0;
    std::string default_branch;
    std::vector<std::string> protection_patterns;

    bool operator==(const Basis&) const = default;
  };

  // The callers of these hold `mutex_`.
  void update_index(const Snapshot& snapshot);
  void set_tip(const Snapshot& snapshot, const std::string& branch, const git::ObjectId& value);
  Tips list_rewound_tips(const Snapshot& snapshot, const std::string& target);

  graph::CommitList get_positions(const Snapshot& snapshot,
                                  std::span<const git::ObjectId> commits) const;
  std::optional<Match> find_reached_commit(const Snapshot& snapshot, const Tips& tips,
                                           const graph::CommitList& commits) const;

  graph::HistoryIndex& history_;

  std::mutex mutex_;  // Guards the fields below.
  std::optional<Basis> basis_;
  uint64_t last_change_id_ = 0;  // The changes up to it have been read.
  // The default branch and the protected ones, in both directions.
  absl::flat_hash_map<std::string, graph::CommitPosition> positions_by_branch_;
  absl::btree_set<std::pair<graph::CommitPosition, std::string>> branches_by_position_;
  // The branch and id of each change that is not yet known to be a fast-forward.
  absl::btree_set<std::pair<std::string, uint64_t>> possible_rewinds_;
  size_t pruned_rewind_count_ = 0;  // Its size when the expired changes were last erased.
};

}  // namespace weir::server
