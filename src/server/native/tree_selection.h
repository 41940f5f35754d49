// Decides which trees of a history plan travel in tree slices, and not as stored entries.

#pragma once

#include "graph/object_selection.h"
#include "server/native/trees/tree_planner.h"

namespace weir::server {

// For a fetch that gives the client `commit` without its parents. Returns slices with its trees, as
// deltas against those of the nearest have, and takes them out of `selection`. Returns none if they
// are few, or if the filter keeps anything other than commits and trees.
TreeSlicePlan extract_boundary_trees(const TreeEncoder& encoder, graph::HistoryIndex& history,
                                     storage::Ordinal commit, graph::SelectionRequest& selection);

// For a fetch in which the client has or gets the parents of every commit. A push is stored
// self-contained, so the thousands of trees that a large merge changes are stored whole. If the
// trees at the end of one run of commits are most of `objects`, this returns them as deltas against
// the trees before the run.
TreeSlicePlan plan_run_trees(const TreeEncoder& encoder, graph::HistoryIndex& history,
                             const storage::ObjectSet& objects);

// The trees of `plan` as a set.
storage::ObjectSet collect_trees(const TreeSlicePlan& plan);

}  // namespace weir::server
