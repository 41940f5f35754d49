#pragma once

#include "server/native/record_filler.h"
#include "server/native/trees/tree_cache.h"

namespace weir::server {

// The caches from which tree slices and the pieces of bundles are made. They share one budget.
struct SliceCaches {
  // `edge_cache` is null on a voter. The arguments must outlive the caches.
  SliceCaches(uint64_t capacity_bytes, PeerClient& peers, EdgeCache* edge_cache, Metrics& metrics)
      : capacity_bytes(capacity_bytes),
        diffs(capacity_bytes / 8),
        records(capacity_bytes / 8 * 5, metrics),
        filler(peers, edge_cache, records, metrics),
        trees(capacity_bytes / 4, metrics) {}

  const uint64_t capacity_bytes;
  DiffCache diffs;
  RecordCache records;
  RecordFiller filler;
  TreeCache trees;
};

}  // namespace weir::server
