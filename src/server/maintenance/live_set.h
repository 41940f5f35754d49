#pragma once

#include "graph/history_index.h"

namespace weir::server {

// The mark of garbage collection: some roots and everything that they reach. Objects come from the
// history index, not from the history. Chunks are marked only on request, since that reads the
// manifest of every large blob. Not thread-safe.
class LiveSet {
 public:
  // `history` must outlive the set.
  explicit LiveSet(graph::HistoryIndex& history) : history_(history) {}

  // `roots` are present objects. The time is proportional to what was not live before.
  void add_roots(const storage::ObjectReader& reader, const storage::ObjectSet& roots);

  // Marks the chunks of the live blobs, now and in each later add_roots(). If it throws, it has
  // no effect.
  void mark_chunks(const storage::ObjectReader& reader);

  const storage::ObjectSet& get_objects() const { return objects_; }
  const storage::ObjectSet& get_chunks() const { return chunks_; }

 private:
  void add_closure(const storage::ObjectReader& reader, const std::vector<storage::Ordinal>& roots);

  graph::HistoryIndex& history_;
  storage::ObjectSet objects_;
  storage::ObjectSet chunks_;
  bool marks_chunks_ = false;
  std::vector<storage::Ordinal> root_commits_;  // Their closures are in `objects_`.
};

// Returns the chunks that the manifests among `objects` name. Throws corruption if one is absent.
storage::ObjectSet list_referenced_chunks(const storage::ObjectReader& reader,
                                          const storage::ObjectSet& objects);

// Returns those of `objects` that are stored as chunks.
std::vector<storage::Ordinal> list_chunked_blobs(const storage::ObjectReader& reader,
                                                 const storage::ObjectSet& objects);

}  // namespace weir::server
