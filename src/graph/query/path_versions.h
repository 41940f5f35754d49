#pragma once

#include "git/object_walk.h"
#include "graph/index/path_index.h"

namespace weir::graph {

// What one path is in each commit up to a given one. It serves one request. Not thread-safe.
class PathVersions {
 public:
  using Entry = std::optional<git::PathEntry>;  // Nullopt if the commit lacks the path.

  // `reader` and `graph` must outlive this object.
  PathVersions(const storage::ObjectReader& reader, const CommitGraph& graph, PathIndex& index,
               std::string path, CommitPosition last);
  PathVersions(PathVersions&&) = delete;

  const std::string& get_path() const { return path_; }
  // If false, the path is the same in the first parent, or absent from a commit without parents.
  bool may_change(CommitPosition commit) const { return candidates_.contains(commit); }
  Entry read_entry(CommitPosition commit);

 private:
  Entry find_child(const git::ObjectId& tree, std::string_view name);

  const storage::ObjectReader& reader_;
  const CommitGraph& graph_;
  const std::string path_;
  const Roaring candidates_;
  // By a tree and a name, which points into `path_`.
  absl::flat_hash_map<std::pair<git::ObjectId, std::string_view>, Entry> entries_;
};

}  // namespace weir::graph
