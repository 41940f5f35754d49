#pragma once

#include "graph/index/commit_graph.h"
#include "platform/file.h"
#include "storage/object_reader.h"

namespace weir::graph {

// The append-only file that saves a restart from indexing the history again. Its format is in
// docs/internals/history-index.md. It is never synced: a torn or damaged block ends the file, and
// later commits are indexed again. I/O failures are logged, not thrown. Not thread-safe.
class IndexFile {
 public:
  explicit IndexFile(Path path) : path_(std::move(path)) {}

  // Fills the empty `paths` and `graph`, on all cores, without the commits that `reader` lacks.
  void load(const storage::ObjectReader& reader, PathTable& paths, CommitGraph& graph);

  // Appends what `paths` and `graph` have gained since the last load() or save().
  void save(const storage::ObjectReader& reader, const PathTable& paths, const CommitGraph& graph);

  const Path& get_path() const { return path_; }
  CommitPosition get_saved_commit_count() const { return saved_.commit_count; }

 private:
  // What the valid prefix of the file holds.
  struct Extent {
    uint64_t byte_count = 0;
    PathId path_count = 1;
    CommitPosition commit_count = 0;
  };

  void read_blocks(const storage::ObjectReader& reader, const File& file, PathTable& paths,
                   CommitGraph& graph);
  void write_blocks(const storage::ObjectReader& reader, const PathTable& paths,
                    const CommitGraph& graph);

  const Path path_;
  Extent saved_;
};

}  // namespace weir::graph
