#pragma once

#include <stop_token>

#include "graph/index/commit_graph.h"
#include "storage/object_reader.h"

namespace weir::graph {

// Appends to `graph` those of `commits`, and of their ancestors, that it lacks. The time is
// proportional to the new commits and the directories that they change, and the work runs on all
// cores. The caller must be the only writer of `paths` and `graph`.
//
// Throws invalid_input if one of `commits` is not a commit. After an exception or a stop request
// the graph holds some of the commits, each with all its ancestors. The error of an unreadable
// commit is thrown last, when all commits that do not descend from it are in the graph. A commit
// with more parents than the memory limit allows counts as unreadable.
void index_commits(const storage::ObjectReader& reader, std::vector<Ordinal> commits,
                   PathTable& paths, CommitGraph& graph, const std::stop_token& stop_token = {});

}  // namespace weir::graph
