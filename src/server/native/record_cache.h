// Encoded records (wire/records.h), shared by every slice and request by id that needs them.
//
// Two checkouts with different bases or profiles have different slices, but nearly all of their
// (blob, base) pairs are the same. So the pair is the unit of caching: each delta is computed once,
// and serving a slice that nobody asked for before needs only lookups and copies.
//
// Most records are so short that the lookup costs more than sending them, so consecutive ones are
// also cached joined, as a batch. Blob ids decide where a batch starts, so slices that overlap, or
// that differ in a few bases, still share most of their batches.

#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <bitset>
#include <condition_variable>
#include <variant>

#include "replication/model/repositories.h"
#include "server/metrics/metrics.h"
#include "server/native/checkout/tree_differ.h"
#include "util/lru_cache.h"

namespace weir::server {

enum class DeltaForm : uint8_t {
  separate,
  grouped,  // The short deltas of a batch are one record (wire/delta_group.h).
};

// Thread-safe. Concurrent misses for one record share one computation.
class RecordCache {
 public:
  RecordCache(uint64_t capacity_bytes, Metrics& metrics);

  // Writes a record for each of `blobs`, in any order. A thread that finds a record being built
  // goes on to the next ones, so the requests for a cold slice share the work instead of queueing
  // for it. Every blob and base must be present in `reader`, which reads `repository`.
  void write_records(replication::RepositoryId repository, const storage::ObjectReader& reader,
                     std::span<const ChangedBlob> blobs, Sink& output,
                     DeltaForm form = DeltaForm::separate);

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
  using RecordPointer = std::shared_ptr<const Bytes>;

  static constexpr size_t kMaxBatchSize = 64;
  struct Batch {
    Bytes joined_records;
    std::bitset<kMaxBatchSize> is_joined;  // By the blob's index in the batch.
  };
  // The second member is a fingerprint of the ids, the bases and the DeltaForm.
  using BatchKey = std::pair<replication::RepositoryId, uint64_t>;

  // `blobs` must not be empty.
  static std::span<const ChangedBlob> get_first_batch(std::span<const ChangedBlob> blobs);
  // Appends the keys of the records that another thread is building to `deferred`.
  void write_batch(replication::RepositoryId repository, const storage::ObjectReader& reader,
                   std::span<const ChangedBlob> blobs, DeltaForm form, Sink& output,
                   std::vector<Key>& deferred);
  // Returns null if another thread is building the record and `may_wait` is false.
  RecordPointer build_record(const Key& key, const storage::ObjectReader& reader, bool may_wait);
  void finish_building(const Key& key);

  LruCache<Key, Bytes> records_;
  LruCache<BatchKey, Batch> batches_;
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
