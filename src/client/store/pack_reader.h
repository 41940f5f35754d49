#pragma once

#include "client/store/pack.h"
#include "util/lru_cache.h"

namespace weir::client {

// Builds objects from pack entries, with a cache of delta bases. Packs must outlive the reader.
// Malformed data throws invalid_input or corruption. Thread-safe.
class PackReader {
 public:
  explicit PackReader(git::HashAlgorithm algorithm)
      : algorithm_(algorithm), bases_(kBaseCacheBytes) {}

  git::Object read_object(const PackedLocation& location);
  git::ObjectHeader read_header(const PackedLocation& location) const;
  void read_to_sink(const PackedLocation& location, Sink& output);

 private:
  static constexpr uint64_t kBaseCacheBytes = 256 * kMebibyte;

  struct Entry {
    PackedLocation location;
    git::EntryHeader header;
    ByteView stream;  // From the zlib stream to the end of the pack.

    Bytes inflate() const { return git::inflate_bytes(stream, header.inflated_size); }
  };

  Entry parse_entry(const PackedLocation& location) const;
  // `depth` counts the deltas already followed; it bounds a cycle of REF_DELTA entries.
  PackedLocation find_base(const Entry& delta, size_t depth) const;
  std::shared_ptr<const git::Object> cache_base(const PackedLocation& location, git::Object object);

  const git::HashAlgorithm algorithm_;
  LruCache<PackedLocation, git::Object> bases_;
};

}  // namespace weir::client
