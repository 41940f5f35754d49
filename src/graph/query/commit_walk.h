// Ancestry queries. They read only the commit graph, visit commits in descending position, and stop
// as soon as the answer is known, so their cost does not depend on the history below.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "graph/index/commit_graph.h"
#include "storage/index/object_set.h"

namespace weir::graph {

using CommitList = std::vector<CommitPosition>;
using CommitSet = absl::flat_hash_set<CommitPosition>;

// The commits that `included` reach and `excluded` do not reach. A commit reaches itself.
struct CommitRange {
  CommitList included;
  CommitList excluded;
  CommitSet shallow;                // These commits count as having no parents.
  CommitPosition min_position = 0;  // Commits below it are left out.
  // An included commit that is older than this is left out and counts as having no parents.
  std::optional<int64_t> min_commit_time;
  // If set, these commits are left out and not walked. The set has the parents of its members.
  const storage::ObjectSet* known_commits = nullptr;
};

// Returns the commits of `range` in descending position, so children come before parents.
CommitList list_commits(const CommitGraph& graph, const CommitRange& range);

// A commit is its own ancestor.
bool is_ancestor(const CommitGraph& graph, CommitPosition ancestor, CommitPosition descendant);

// The one of `candidates` with the fewest first-parent links between it and `target`, whose tree is
// then probably the most similar. Positions do not tell: those of parallel branches interleave.
// `candidates` must not be empty. The cost follows the distance.
CommitPosition find_nearest_commit(const CommitGraph& graph, CommitPosition target,
                                   const CommitList& candidates);

// Returns whether each of `sources` reaches one of `targets` through commits that no target
// reaches.
bool do_all_extend(const CommitGraph& graph, const CommitList& sources, const CommitSet& targets);

}  // namespace weir::graph
