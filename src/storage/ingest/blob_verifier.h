#pragma once

#include "git/chunking/manifest.h"
#include "git/hasher.h"
#include "storage/object_reader.h"
#include "util/lru_cache.h"

namespace weir::storage {

// Checks that uploaded chunks are the blob that a client names. The object hash runs on one core,
// so it can start while later chunks are still being uploaded. Thread-safe.
//
// The state after a prefix depends only on the blob's size and on the content of those chunks,
// which their ids determine. It is reused only if both are equal, so neither a wrong prefix nor the
// loss of a state can change a result.
class BlobVerifier {
 public:
  // Hashes the chunks of `prefix` that are past the remembered prefix, and remembers the state.
  // Throws conflict if a chunk is absent, and invalid_input if a size is wrong.
  void hash_prefix(const ObjectReader& reader, const git::BlobPrefix& prefix);

  // Returns the chunks of `blob`. Throws as hash_prefix() does, and invalid_input if the chunks do
  // not match its id or checksum.
  ObjectSet verify_blob(const ObjectReader& reader, const git::ChunkedBlob& blob);

 private:
  struct HashState {
    uint64_t blob_size = 0;
    git::Manifest manifest;  // The chunks that `hasher` has received, and their checksum.
    git::Hasher hasher;
  };

  // A state takes about 0.6 MB for a blob of 4 GB.
  static constexpr uint64_t kCacheBytes = 32 * kMebibyte;

  HashState compute_state(const ObjectReader& reader, const git::BlobPrefix& prefix,
                          ObjectSet& chunk_ordinals);

  LruCache<git::ObjectId, HashState> states_{kCacheBytes, /*shard_count=*/1};
};

}  // namespace weir::storage
