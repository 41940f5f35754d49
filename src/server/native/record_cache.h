// Encoded deltas (wire/records.h), shared by every piece of a bundle and request by id that needs
// them. Two moves with different bases or profiles have mostly the same (blob, base) pairs, so the
// pair is the unit of caching.

#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <variant>

#include "replication/model/repositories.h"
#include "server/diff/tree_differ.h"
#include "server/metrics/metrics.h"
#include "util/lru_cache.h"

namespace weir::server {

// Thread-safe. Concurrent misses for one record share one computation.
class RecordCache {
 public:
  using RecordPointer = std::shared_ptr<const Bytes>;

  RecordCache(uint64_t capacity_bytes, Metrics& metrics);

  // The blob must be present in `reader`, which reads `repository`.
  RecordPointer get_record(replication::RepositoryId repository,
                           const storage::ObjectReader& reader, const ChangedBlob& blob);

  // Claims those of `blobs` that have a base and are neither cached nor being built, and caches
  // what `fetch` returns for them: the records of a non-empty prefix of its argument.
  using RecordFetch = absl::FunctionRef<std::vector<Bytes>(std::span<const ChangedBlob>)>;
  void insert_missing_deltas(replication::RepositoryId repository,
                             std::span<const ChangedBlob> blobs, RecordFetch fetch);

  bool contains(replication::RepositoryId repository, const ChangedBlob& blob) {
    return records_.find({repository, blob.id, blob.base_id}) != nullptr;
  }

 private:
  struct Key {
    replication::RepositoryId repository;
    git::ObjectId id;
    git::ObjectId base_id;

    bool operator==(const Key&) const = default;
    template <typename HashState>
    friend HashState AbslHashValue(HashState state, const Key& key) {
      return HashState::combine(std::move(state), key.repository, key.id, key.base_id);
    }
  };

  RecordPointer build_record(const Key& key, const storage::ObjectReader& reader);
  void finish_building(const Key& key);

  LruCache<Key, Bytes> records_;
  // The keys of large records that are not deltas. They outlive the records, which are then rebuilt
  // without another search for a delta.
  LruCache<Key, std::monostate> failed_deltas_;
  prometheus::Counter& failed_delta_count_;
  prometheus::Counter& served_count_;
  prometheus::Counter& built_count_;

  std::mutex mutex_;
  std::condition_variable built_;
  absl::flat_hash_set<Key> building_;
};

}  // namespace weir::server
