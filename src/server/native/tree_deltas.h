// The trees at the end of a run of commits, as deltas against the trees before it.
//
// A push is stored self-contained, so the thousands of trees that a large merge changes are stored
// whole, and for an agent with a small profile they outweigh its files. The deltas depend only on
// the two ends, so the whole fleet shares them whatever its bases.

#pragma once

#include "server/native/checkout/tree_differ.h"
#include "server/repository/repository.h"
#include "wire/history.h"

namespace weir::server {

// The name of one slice of the deltas. It depends on no state of a node.
struct TreeDeltaKey {
  TreePair trees;
  uint64_t slice_index = 0;
  wire::SliceKind kind = wire::SliceKind::tree_deltas;  // Or tree_edits, which appends a byte.

  static auto get_fields(auto& self) { return std::tie(self.trees, self.slice_index); }
  Bytes encode() const;
  // Throws invalid_input.
  static TreeDeltaKey decode(git::HashAlgorithm algorithm, ByteView key);
};

// Thread-safe. Concurrent misses share one computation.
class TreeDeltaCache {
 public:
  // `diffs` must outlive the cache.
  TreeDeltaCache(uint64_t capacity_bytes, DiffCache& diffs)
      : diffs_(diffs), deltas_(capacity_bytes, 1) {}

  // If the trees of one run make up most of `objects`, removes them from `objects` and returns
  // the slices of `kind` that carry them. Otherwise it returns none.
  std::vector<wire::HistorySlice> extract_slices(Repository& repository,
                                                 const storage::ObjectReader& reader,
                                                 storage::ObjectSet& objects, wire::SliceKind kind);

  // The trees of `key` must be present in `reader`. Throws invalid_input if there is no such slice.
  std::shared_ptr<const Bytes> get_slice(replication::RepositoryId repository,
                                         const storage::ObjectReader& reader,
                                         const TreeDeltaKey& key);

 private:
  using Key = std::pair<DiffCache::Key, wire::SliceKind>;

  struct Deltas {
    storage::ObjectSet trees;
    std::vector<wire::HistorySlice> slices;
    std::vector<Bytes> bodies;  // Parallel to `slices`.

    void add_entries(const storage::ObjectReader& reader, std::span<const TreePair> pairs);
    void add_edits(const storage::ObjectReader& reader, std::span<const TreePair> pairs);
  };

  bool has_changed_trees(replication::RepositoryId repository, const storage::ObjectReader& reader,
                         const TreePair& trees, uint64_t min_count) const;
  std::shared_ptr<const Deltas> get_deltas(const Key& key, const storage::ObjectReader& reader);
  Deltas build_deltas(const Key& key, const storage::ObjectReader& reader) const;

  DiffCache& diffs_;
  LruCache<Key, Deltas> deltas_;
  SingleFlight<Key, std::shared_ptr<const Deltas>> builds_;
};

}  // namespace weir::server
