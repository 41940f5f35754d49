// Keeps Git's commit-graph current, and gives it the changed-path filters that make
// `git log -- PATH` fast. The installed Git computes them (journal/changed-path-filters.md).

#pragma once

#include <span>

#include "client/store/local_repository.h"

namespace weir::client {

// Its flock(2) excludes other writers of the graph. It grows when a computation of filters starts.
File open_commit_graph_lock(const GitDirectory& directory);

// Adds what `tips` reach to an existing graph, unless another process holds the lock. Writing a
// first graph would take as long as the history is, so that is left to the clone and to `git gc`.
void extend_commit_graph(const LocalRepository& repository, std::span<const git::ObjectId> tips);

// Whether the history is long and some of its commits lack a filter. It reads a few kilobytes.
bool lacks_path_filters(const LocalRepository& repository);

// Takes about a millisecond for each commit, and saves its progress in batches. The caller holds
// the lock.
void write_path_filters(const LocalRepository& repository);

}  // namespace weir::client
