#pragma once

#include "graph/history_index.h"

namespace weir::server {

// The mark of garbage collection: some roots, everything that they reach, and the chunks of those
// blobs. It reads the history index, not the history. Not thread-safe.
class LiveSet {
 public:
  // `history` must outlive the set.
  explicit LiveSet(graph::HistoryIndex& history) : history_(history) {}

  // `roots` are present objects or chunks. The time is proportional to what was not live before.
  void add_roots(const storage::ObjectReader& reader, const storage::ObjectSet& roots);

  const storage::ObjectSet& get_ordinals() const { return live_; }

 private:
  void add_closure(const storage::ObjectReader& reader, const std::vector<storage::Ordinal>& roots);

  graph::HistoryIndex& history_;
  storage::ObjectSet live_;
  std::vector<storage::Ordinal> root_commits_;  // Their closures are in `live_`.
};

}  // namespace weir::server
