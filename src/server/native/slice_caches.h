#pragma once

#include "server/diff/tree_cache.h"
#include "server/native/record_filler.h"

namespace weir::server {

// The caches from which the pieces of bundles are made. They share one budget.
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
