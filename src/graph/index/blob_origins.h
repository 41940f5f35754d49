#pragma once

#include <mutex>
#include <vector>

#include "graph/index/commit_graph.h"

namespace weir::graph {

// A blob as one commit added it at a path.
struct BlobVersion {
  Ordinal blob;
  CommitPosition commit;
};

// The inverse of the change lists: from a blob to its path, and from a path to its blobs. It takes
// about 30 bytes for each version of a file, and nothing until its first use. Thread-safe.
class BlobOrigins {
 public:
  struct Origin {
    PathId path;
    CommitPosition commit;
  };

  // Adds the commits that `graph` has gained since the last call.
  void update(const CommitGraph& graph);

  // The newest commit that adds `blob`, and where.
  std::optional<Origin> find_origin(Ordinal blob) const;

  // The versions of `path` that commits below `limit` add, newest first, at most `max_count`.
  std::vector<BlobVersion> list_older_versions(PathId path, CommitPosition limit,
                                               size_t max_count) const;
  // The versions that commits above `limit` add, oldest first, at most `max_count`.
  std::vector<BlobVersion> list_newer_versions(PathId path, CommitPosition limit,
                                               size_t max_count) const;

 private:
  std::span<const BlobVersion> get_versions(PathId path) const;

  mutable std::shared_mutex mutex_;
  CommitPosition commit_count_ = 0;
  absl::flat_hash_map<Ordinal, Origin> origins_;
  absl::flat_hash_map<PathId, std::vector<BlobVersion>> versions_;  // In ascending position.
};

}  // namespace weir::graph
