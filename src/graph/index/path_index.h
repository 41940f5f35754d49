// From a path to the commits that may change it (journal/path-history.md).
//
// Safety: a query gets a superset, and compares the trees of each commit in it. A commit that no
// intact block lists is in every result. So a missing, late or damaged file costs only time.

#pragma once

#include <memory>
#include <mutex>
#include <roaring/roaring.hh>

#include "graph/index/commit_graph.h"
#include "graph/index/path_block.h"
#include "storage/object_reader.h"

namespace weir::graph {

// One thread at a time may call extend(). Any thread may call find_candidates() at the same time.
class PathIndex {
 public:
  // It is beside the file of the history index.
  static constexpr std::string_view kFileName = "path-index";

  // `graph` must outlive the index. `file_path` is a cache, and is never synced.
  PathIndex(const CommitGraph& graph, Path file_path,
            uint32_t commits_per_block = PathBlock::kMaxCommitCount);

  // Indexes one more block of commits. Returns false if `graph` has too few new ones for that. The
  // first call reads the file, so `graph` must be loaded by then.
  bool extend(const storage::ObjectReader& reader);

  // Returns the commits up to `last` in which `path` may differ from the first parent: in its id,
  // its mode or its existence.
  Roaring find_candidates(std::string_view path, CommitPosition last);

 private:
  struct IndexedBlock {
    PathBlock table;
    std::vector<CommitPosition> commits;  // kAbsentCommit stands for one that `graph_` lacks.
    Roaring wide_commits;                 // They change too many paths to list.
  };

  struct Snapshot {
    std::shared_ptr<const File> file;
    std::vector<std::shared_ptr<const IndexedBlock>> blocks;
    Roaring commits;  // Of all blocks.

    uint64_t get_end_offset() const;
  };

  Snapshot load_file(const storage::ObjectReader& reader) const;
  // Returns false if the file has no intact block after those of `snapshot`. `positions` are those
  // of the block's commits, if the caller knows them.
  bool read_next_block(const storage::ObjectReader& reader, Snapshot& snapshot,
                       std::vector<CommitPosition> positions = {}) const;
  std::shared_ptr<const Snapshot> get_snapshot();
  // Has no effect unless `expected` is the current snapshot.
  void replace_snapshot(const Snapshot& expected, Snapshot replacement);

  const CommitGraph& graph_;
  const Path file_path_;
  const uint32_t commits_per_block_;

  std::mutex mutex_;  // Guards `snapshot_`.
  std::shared_ptr<const Snapshot> snapshot_ = std::make_shared<Snapshot>();
};

}  // namespace weir::graph
