// The inverse of the change lists: from a blob to its path, and from a path to its blobs. These
// queries scan the lists, newest first, so they need no memory of their own and take no lock
// (journal/request-cost.md). They cover the commits that are indexed at the time of the call.

#pragma once

#include <vector>

#include "graph/index/commit_graph.h"

namespace weir::graph {

struct BlobOrigin {
  PathId path = kRootPath;
  CommitPosition commit = 0;
};

using BlobOrigins = absl::flat_hash_map<Ordinal, BlobOrigin>;

// For each of `blobs` that a change list has, the newest commit that adds it, and where. The scan
// ends at the oldest of those commits if there is one for every blob.
BlobOrigins find_blob_origins(const CommitGraph& graph, std::span<const Ordinal> blobs);

// The oldest commit that adds a blob at the path of one of `origins`, after that origin's commit.
std::optional<CommitPosition> find_replacing_commit(const CommitGraph& graph,
                                                    std::span<const BlobOrigin> origins);

// At most `max_count` other blobs at the path of `origin`: those of older commits, newest first,
// and then those of newer commits, oldest first.
std::vector<Ordinal> list_other_versions(const CommitGraph& graph, const BlobOrigin& origin,
                                         size_t max_count);

}  // namespace weir::graph
