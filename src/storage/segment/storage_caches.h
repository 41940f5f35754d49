#pragma once

#include <atomic>

#include "platform/file.h"
#include "storage/segment/page_cache.h"
#include "util/lru_cache.h"
#include "util/single_flight.h"

namespace rocksdb {
class Cache;
}

namespace weir::storage {

struct CacheOptions {
  uint64_t object_cache_bytes = 512 * kMebibyte;
  uint64_t expanded_entry_cache_bytes = 512 * kMebibyte;
  uint64_t max_open_segment_files = 512;
  uint64_t chunk_index_cache_bytes = 128 * kMebibyte;
  uint64_t table_cache_bytes = 512 * kMebibyte;
};

// The bounded caches and the counters that all repositories of one node share. Thread-safe.
struct StorageCaches {
  explicit StorageCaches(const CacheOptions& options = {});

  uint64_t get_chunk_index_bytes() const;

  static constexpr size_t kShardCount = 64;
  // Large enough that the cache's own overhead per entry does not count.
  static constexpr uint64_t kOpenFileCost = kGibibyte;

  // Inflated delta bases, commits and trees, by Segment::get_cache_key().
  LruCache<uint64_t, Bytes> objects;
  // Pack entries that differ from the stored ones, by the Segment::get_cache_key() of the object
  // and of its delta base. A whole entry has the object's key twice.
  using ExpansionKey = std::pair<uint64_t, uint64_t>;
  LruCache<ExpansionKey, Bytes> expanded_entries;
  SingleFlight<ExpansionKey, std::shared_ptr<const Bytes>> running_expansions;
  CacheBudget descriptor_budget;  // Keeps the costs of open files out of the memory budget.
  LruCache<uint64_t, File> open_files;
  // The checksums of whole ranges of entries that were found intact, by the cache key of the first
  // entry and the end of the range. It covers about 50 GB of blocks.
  LruCache<std::pair<uint64_t, uint32_t>, uint64_t> block_checksums{16 * kMebibyte};

  PageCache table_pages;
  // Blocks of the chunk indexes.
  std::shared_ptr<rocksdb::Cache> chunk_keys;

  // Local reads that failed or did not match their checksum.
  std::atomic<uint64_t> damaged_read_count = 0;
  // Damaged ranges that were overwritten with intact bytes.
  std::atomic<uint64_t> repaired_range_count = 0;
};

}  // namespace weir::storage
