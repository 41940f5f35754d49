#pragma once

#include "graph/index/commit_graph.h"
#include "storage/object_reader.h"

namespace weir {
class Decoder;
}

namespace weir::graph {

struct IndexBlockRange {
  PathId path_begin = 0;
  PathId path_end = 0;
  CommitPosition commit_begin = 0;
  CommitPosition commit_end = 0;
};

// Some paths and commits of the history index, in the form that survives a restart: it names
// objects by id, because ordinals and positions differ between processes.
class IndexBlock {
 public:
  static Bytes encode(const storage::ObjectReader& reader, const PathTable& paths,
                      const CommitGraph& graph, const IndexBlockRange& range);

  // Leaves out each commit that refers to an object that `reader` lacks. `payload` must outlive the
  // block. Throws corruption.
  static IndexBlock decode(const storage::ObjectReader& reader, ByteView payload);

  // Skips each commit that `graph` has already, or of which it lacks a parent. Throws corruption
  // unless `paths` holds exactly the paths of the earlier blocks.
  void append_to(PathTable& paths, CommitGraph& graph) const;

  size_t get_stored_commit_count() const { return stored_commit_count_; }

 private:
  struct StoredCommit {
    CommitRecord record;  // Without its arrays.
    size_t parents_end;   // In `parents_`.
    size_t changes_end;   // In `changes_`.
  };

  void decode_commit(const storage::ObjectReader& reader, Decoder& decoder);

  PathId path_begin_ = 0;
  std::vector<PathTable::Entry> paths_;
  size_t stored_commit_count_ = 0;
  std::vector<StoredCommit> commits_;
  std::vector<Ordinal> parents_;
  std::vector<Change> changes_;
};

}  // namespace weir::graph
