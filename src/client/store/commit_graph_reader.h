#pragma once

#include <optional>

#include "platform/file.h"

namespace weir::client {

// Of Git's commit-graph file, or of the first and largest layer of a chain of them.
struct CommitGraphSummary {
  uint64_t commit_count = 0;
  double filtered_fraction = 0;  // The commits with a changed-path filter, in a sample.
};

// Returns nullopt if the graph is absent, malformed or of an unknown version.
std::optional<CommitGraphSummary> summarize_commit_graph(const Path& objects_directory);

}  // namespace weir::client
