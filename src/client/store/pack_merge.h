// Keeps the number of packs bounded, since each lazy fetch adds one and each lookup visits all.

#pragma once

#include <functional>

#include "client/store/object_store.h"
#include "util/clock.h"

namespace weir::client {

struct PackMergeOptions {
  // Nothing is merged while at most this many packs are eligible.
  size_t max_small_pack_count = 24;
  // A pack of this size or more is never rewritten.
  uint64_t large_pack_bytes = 256 * kMebibyte;
  // A newer pack is not merged, because a lazy fetch that bypasses the remote helper has no lease
  // (pack_users.h).
  Milliseconds min_age{0};
  // Selects packs that are worth more by themselves. Only their excess over `max_exempt_pack_count`
  // is eligible, the smallest first.
  std::function<bool(const Pack&)> is_exempt;
  size_t max_exempt_pack_count = 4096;
};

// Waits for a running merge. No other starts until the result is closed.
File exclude_pack_merges(const ObjectStore& store);

// Merges the smallest promisor packs of the store's own directory, so that each byte is rewritten a
// logarithmic number of times. Whole trees become deltas, other entries are copied, duplicates are
// dropped, and blobs go to another pack than commits and trees. Packs with a .keep file and packs
// of local objects are left alone. It is safe against crashes and concurrent readers, and does
// nothing while another process merges. Returns the number of packs removed.
size_t merge_small_packs(const ObjectStore& store, const PackMergeOptions& options = {});

}  // namespace weir::client
