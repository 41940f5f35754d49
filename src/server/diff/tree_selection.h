// Selects the objects of a fetch, and uses the cached cuts of trees where they save a comparison.

#pragma once

#include "graph/object_selection.h"
#include "server/diff/tree_cutter.h"

namespace weir::server {

// With fewer trees, the stored entries cost less than a bundle or a cut.
inline constexpr uint64_t kMinBundledTreeCount = 256;

// Two commits whose trees a fetch has to bridge.
struct TreeMove {
  std::optional<storage::Ordinal> base_commit;  // Unset if the client has no commit.
  storage::Ordinal target_commit = 0;
  TreeOrdinals roots;
};

// For a fetch that gives the client `commit` without its parents. Returns the move to it from the
// nearest have, or nullopt if the filter keeps anything other than commits and trees.
std::optional<TreeMove> find_boundary_move(const storage::ObjectReader& reader,
                                           graph::HistoryIndex& history, storage::Ordinal commit,
                                           const graph::SelectionRequest& selection);

// As graph::select_objects(). The trees of `move`, which is from find_boundary_move(), come from a
// cut if they are many, so requests with near bases share the comparison.
storage::ObjectSet select_objects_with_cut(const TreeEncoder& encoder, graph::HistoryIndex& history,
                                           graph::SelectionRequest selection,
                                           const std::optional<TreeMove>& move);

struct CommitRun {
  graph::CommitPosition oldest = 0;
  TreeOrdinals roots;  // Before and after the run.
};

// For a fetch in which the client has or gets the parents of every commit. A push is stored
// self-contained, so the thousands of trees that a large merge changes are stored whole. If the
// trees at the end of one run of commits are most of `objects`, this returns the run.
std::optional<CommitRun> find_large_run(const TreeEncoder& encoder, graph::HistoryIndex& history,
                                        const storage::ObjectSet& objects);

// For such a fetch too. Returns one inlined piece for each commit of `objects` that has one parent
// and few changes, parents first, with its trees as edits of its parent's. A piece has no key,
// and its bundle_index is the position of its commit.
// Returns none unless the commits are few, and their trees are worth a pack of their own.
TreeCut cut_commit_trees(const TreeEncoder& encoder, graph::HistoryIndex& history,
                         const storage::ObjectSet& objects);

// The trees of `cut` as a set.
storage::ObjectSet collect_trees(const TreeCut& cut);

}  // namespace weir::server
