#pragma once

#include <stop_token>

#include "graph/index/index_file.h"
#include "graph/index/path_index.h"
#include "graph/index/sparse_matcher.h"
#include "graph/index/tag_index.h"
#include "graph/query/commit_walk.h"
#include "graph/query/first_parent_index.h"
#include "graph/query/path_log.h"
#include "graph/query/selection_checkpoint.h"

namespace weir::graph {

// The history index of one repository (docs/internals/history-index.md): the commit graph, and for
// each commit the objects that it adds. Thread-safe.
//
// A record depends only on its commit, so no ref update, force-push or garbage collection
// invalidates it. A query indexes the commits that it needs; update() only does that work ahead of
// time. Queries on indexed commits do not wait for indexing in progress.
//
// Every `reader` must come from the same ObjectDatabase, which must hold everything that its
// objects refer to. Lock order: write_mutex_, then the locks inside the members.
class HistoryIndex {
 public:
  static constexpr std::string_view kFileName = "history-index";

  // `file_path` is a cache that the first use reads and update() extends. Its loss or damage costs
  // only time. Add the catalog's segments to the database before the first use.
  explicit HistoryIndex(Path file_path);

  // Before the first use, another node's file may be placed there.
  const Path& get_file_path() const { return file_.get_path(); }

  // Reads the file, unless that has happened already.
  void load(const storage::ObjectReader& reader);

  // Indexes the commits and tags that were added since the last call, on all cores, and saves them
  // once there are enough. After a stop request it returns early, and the next call continues.
  // It leaves unreadable objects, and the commits that descend from them, to the queries.
  void update(const storage::ObjectReader& reader, const std::stop_token& stop_token = {});

  // Returns the position of each of `commits`, in the same order, and indexes them if needed.
  // Throws invalid_input if one is not a commit.
  CommitList get_positions(const storage::ObjectReader& reader, std::span<const Ordinal> commits);

  // The same for those of `ids` that are stored commits.
  CommitList find_positions(const storage::ObjectReader& reader,
                            std::span<const git::ObjectId> ids);

  // Both must be commits. A commit is its own ancestor.
  bool is_ancestor(const storage::ObjectReader& reader, Ordinal ancestor, Ordinal descendant);

  // Returns the matcher for a blob of sparse patterns, which remembers its results between
  // requests. Throws invalid_input if `blob` is not a blob, and limit_exceeded past
  // kMaxSparsePatternBytes.
  std::shared_ptr<const SparseMatcher> get_sparse_matcher(const storage::ObjectReader& reader,
                                                          Ordinal blob);

  SelectionCheckpoints& get_checkpoints() { return checkpoints_; }
  FirstParentIndex& get_first_parents() { return first_parents_; }
  PathIndex& get_path_index() { return path_index_; }
  PathLogCheckpoints& get_path_log_checkpoints() { return path_log_checkpoints_; }
  TagIndex& get_tags() { return tags_; }
  const CommitGraph& get_graph() const { return graph_; }
  const PathTable& get_paths() const { return paths_; }

 private:
  void load_locked(const storage::ObjectReader& reader);

  PathTable paths_;
  CommitGraph graph_;
  FirstParentIndex first_parents_{graph_};
  TagIndex tags_;
  LruCache<Ordinal, SparseMatcher> sparse_matchers_;
  SelectionCheckpoints checkpoints_;
  PathIndex path_index_;
  PathLogCheckpoints path_log_checkpoints_;

  std::mutex write_mutex_;  // Serialises changes of `paths_` and `graph_`; guards the fields below.
  IndexFile file_;
  bool is_loaded_ = false;
  Ordinal scanned_limit_ = 0;  // update() has indexed the commits below this ordinal.
};

}  // namespace weir::graph
