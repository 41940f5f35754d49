#pragma once

#include "server/edge/disk_cache.h"
#include "server/metrics/metrics.h"
#include "server/tier/bucket.h"
#include "util/lru_cache.h"
#include "util/single_flight.h"

namespace weir::server {

// Reads ranges of a bucket's objects through a cache of blocks on the local disk. Thread-safe.
class BucketReader {
 public:
  // `bucket` must outlive the reader. The cache grows only while `may_cache` returns true.
  BucketReader(Bucket& bucket, const Path& cache_directory, uint64_t cache_bytes,
               std::function<bool()> may_cache, Metrics& metrics);

  // Fills `buffer` from `offset` of an object of `object_bytes`, so that `is_intact` returns true.
  // Throws corruption if the object is absent or has other bytes, and unavailable.
  void read_range(const std::string& key, uint64_t object_bytes, uint64_t offset,
                  MutableByteView buffer, absl::FunctionRef<bool()> is_intact);
  // Fills `buffer` from the bucket alone, and returns whether it is intact. Throws like Bucket.
  bool try_read_uncached(const std::string& key, uint64_t offset, MutableByteView buffer,
                         absl::FunctionRef<bool()> is_intact);

  // Removes from the disk the blocks of every object whose key is not in `kept_keys`.
  void erase_other_objects(const std::vector<std::string>& kept_keys);

  uint64_t get_cached_bytes() const { return cache_.get_used_bytes(); }

 private:
  void read_unchecked(const std::string& key, uint64_t object_bytes, uint64_t offset,
                      MutableByteView buffer);
  // Returns false if neither cache has the block.
  bool try_read_block(const std::string& block_key, uint64_t offset, MutableByteView buffer);
  // Returns the bytes of one or more blocks from `first_index` on, and caches them.
  std::shared_ptr<const Bytes> download_blocks(const std::string& key, uint64_t object_bytes,
                                               uint64_t first_index, uint64_t min_count);

  Bucket& bucket_;
  DiskCache cache_;
  // Without it, a full disk or a small `cache_` would cost one block's download for each entry.
  LruCache<std::string, Bytes> recent_blocks_;
  const std::function<bool()> may_cache_;
  SingleFlight<std::string, std::shared_ptr<const Bytes>> downloads_;  // By the first block's key.
  prometheus::Counter& read_bytes_;
  prometheus::Counter& wrong_read_count_;
};

}  // namespace weir::server
