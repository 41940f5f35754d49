#pragma once

#include <vector>

#include "graph/index/commit_graph.h"

namespace weir::graph {

// Some objects, arranged for delta compression. Everything is newest first.
struct ObjectVersions {
  std::vector<Ordinal> commits;
  // One list for each path, in which an object appears at the newest path that has it.
  std::vector<std::vector<Ordinal>> versions_by_path;
};

// Leaves out the members of `objects` that no indexed commit has. It scans the graph from the
// newest commit until it has met all of `objects`, so recent objects cost little.
ObjectVersions list_object_versions(const CommitGraph& graph, storage::ObjectSet objects);

}  // namespace weir::graph
