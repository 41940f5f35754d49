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

// Scans the graph from the newest commit until it has met all of `objects`, or has spent a time in
// proportion to their number. It leaves out those that it has not met, such as tags.
ObjectVersions list_object_versions(const CommitGraph& graph, storage::ObjectSet objects);

}  // namespace weir::graph
