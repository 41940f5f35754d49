#pragma once

#include "client/store/pack.h"
#include "util/lru_cache.h"

namespace weir::client {

// Builds objects from pack entries, with a cache of delta bases, which keeps no pack alive.
// Malformed data throws invalid_input or corruption. Thread-safe.
class PackReader {
 public:
  PackReader(git::HashAlgorithm algorithm, uint64_t base_cache_bytes)
      : algorithm_(algorithm), bases_(base_cache_bytes) {}

  git::Object read_object(const Pack& pack, uint64_t offset);
  git::ObjectHeader read_header(const Pack& pack, uint64_t offset) const;
  void read_to_sink(const Pack& pack, uint64_t offset, Sink& output);
  void clear_base_cache() { bases_.clear(); }

 private:
  using CacheKey = std::pair<uint64_t, uint64_t>;  // The serial number of a pack, and an offset.

  struct Entry {
    uint64_t offset = 0;
    git::EntryHeader header;
    ByteView stream;  // From the zlib stream to the end of the pack.

    Bytes inflate() const { return git::inflate_bytes(stream, header.inflated_size); }
  };

  Entry parse_entry(const Pack& pack, uint64_t offset) const;
  // `depth` counts the deltas already followed; it bounds a cycle of REF_DELTA entries.
  uint64_t find_base(const Pack& pack, const Entry& delta, size_t depth) const;
  std::shared_ptr<const git::Object> cache_base(const Pack& pack, uint64_t offset,
                                                git::Object object);

  const git::HashAlgorithm algorithm_;
  LruCache<CacheKey, git::Object> bases_;
};

}  // namespace weir::client
