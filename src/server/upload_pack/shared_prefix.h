// Shares the hashing of large lazy fetches.
//
// Half the cost of sending stored entries is the pack's trailer, a hash of all its bytes. Clients
// that check out one merge from different bases ask for different blobs, but for the same ones of
// the merge's segment. Those go first, so the hash state after them can be computed once. The hash
// starts with the object count, so the count is rounded up by at most 1/32, with the smallest trees
// of the default branch. Every node holds those, and so do most clients. See
// journal/upload-pack.md.

#pragma once

#include <prometheus/counter.h>

#include "git/hasher.h"
#include "server/repository/repository.h"
#include "storage/pack/pack_assembler.h"

namespace weir::server::upload_pack {

// Thread-safe. Concurrent misses share one computation.
class SharedPrefixCache {
 public:
  explicit SharedPrefixCache(prometheus::Counter& pack_count);

  // Writes a whole pack of `blobs` and some padding, with OFS_DELTA entries. Returns false and
  // writes nothing if the pack is small, or is the first with its prefix in the current minute.
  bool try_write_pack(Repository& repository, const storage::ObjectReader& reader,
                      const storage::ObjectSet& blobs, Sink& output);

 private:
  // Padding is reachable when it is chosen, and is used only during that minute.
  using Period = std::pair<replication::RepositoryId, int64_t>;
  // A segment, serialized entry indexes, and the object count of the pack.
  using PrefixKey = std::tuple<Period, storage::SegmentId, Bytes, uint32_t>;

  template <typename Key, typename Value>
  struct Results {
    explicit Results(uint64_t capacity_bytes) : finished(capacity_bytes, 1) {}

    LruCache<Key, Value> finished;
    SingleFlight<Key, std::shared_ptr<const Value>> running;

    template <typename Compute>
    std::shared_ptr<const Value> find_or_compute(const Key& key, uint64_t cost_bytes,
                                                 Compute compute);
  };

  bool record_request(const PrefixKey& key);

  prometheus::Counter& pack_count_;
  LruCache<PrefixKey, bool> requested_prefixes_;  // With an object count of 0.
  Results<Period, std::vector<storage::Ordinal>> padding_candidates_;
  Results<PrefixKey, git::Hasher> hash_states_;
};

}  // namespace weir::server::upload_pack
