#pragma once

#include <mutex>

#include "graph/index/commit_graph.h"

namespace weir::graph {

// The sizes of consecutive updates of a branch. An *update* is a commit together with the commits
// that it merges, and its size is the number of trees and blobs that they add.
struct UpdateSizes {
  uint64_t total = 0;
  uint64_t largest = 0;

  bool operator==(const UpdateSizes&) const = default;
};

// Queries along first parents, in logarithmic time. The *depth* of a commit is its number of
// first-parent ancestors. The index extends itself on demand, at 12 bytes a commit. Thread-safe.
class FirstParentIndex {
 public:
  // `graph` must outlive the index.
  explicit FirstParentIndex(const CommitGraph& graph) : graph_(graph) {}

  uint32_t get_depth(CommitPosition commit);
  // `depth` must be at most that of `commit`.
  CommitPosition find_ancestor(CommitPosition commit, uint32_t depth);
  // Returns nullopt if the commits have different first-parent roots.
  std::optional<CommitPosition> find_common_ancestor(CommitPosition left, CommitPosition right);
  // Of the `length` updates that end with `last`. `length` must be a power of two, and at most the
  // depth of `last`. The first call for an interval takes time in proportion to its commits.
  UpdateSizes get_update_sizes(CommitPosition last, uint32_t length);

 private:
  static constexpr uint32_t kUnknownSize = UINT32_MAX;

  struct Entry {
    uint32_t depth = 0;
    // An ancestor whose distance follows from `depth` alone, as in a skew-binary list.
    CommitPosition jump = 0;
    uint32_t update_size = kUnknownSize;
  };

  // These require `mutex_`, and all but the first an entry for `commit`.
  void extend_entries(CommitPosition commit);
  CommitPosition walk_to_depth(CommitPosition commit, uint32_t depth) const;
  uint32_t compute_update_size(CommitPosition commit) const;
  UpdateSizes sum_update_sizes(CommitPosition last, uint32_t length);

  CommitPosition get_first_parent(CommitPosition commit) const {
    return graph_.get_record(commit).parents.front();
  }

  const CommitGraph& graph_;
  std::mutex mutex_;            // Guards the fields below.
  std::vector<Entry> entries_;  // By position.
  absl::flat_hash_map<std::pair<CommitPosition, uint32_t>, UpdateSizes> sizes_by_interval_;
};

}  // namespace weir::graph
