#pragma once

#include "client/virtual/content/prefetcher.h"
#include "util/single_flight.h"

namespace weir::client {

// A blob as a mount shows it.
struct MountedBlob {
  git::ObjectId id;
  uint64_t size = 0;
  std::string path;                            // Empty if it has none.
  std::vector<git::ObjectId> enclosing_trees;  // From its directory's source up to the root's.
};

// The content of a mount's blobs, from the local repository or the network. Thread-safe.
class MountedBlobReader {
 public:
  // The references must outlive it. It puts unnamed temporary files in `temporary_directory`.
  MountedBlobReader(const ObjectStore& objects, ObjectFetcher& fetcher, BundleCache& bundles,
                    Prefetcher& prefetcher, ReadHistory& history, Path temporary_directory);

  // Returns verified bytes, fewer than `size` only at the end of the blob. Throws corruption if the
  // blob does not have the size that the server has stated. It may throw RequestCancelled.
  Bytes read_range(const MountedBlob& blob, uint64_t offset, size_t size);

  // Frees the buffers and files of the large blobs that were not read since the last call.
  void close_idle_blobs();

 private:
  // Fills the buffer from the offset. Thread-safe.
  using RangeSource = std::function<void(uint64_t, MutableByteView)>;

  // A blob that the kernel reads with several requests.
  struct SmallBlob {
    Bytes content;
    mutable std::atomic<uint64_t> served_bytes = 0;
  };

  // Returns the verified content if the blob's bundle is in memory. It never waits.
  std::optional<Bytes> try_read_from_memory(const MountedBlob& blob);
  // The range lies within the blob.
  Bytes load_range(const MountedBlob& blob, uint64_t offset, size_t size);
  Bytes read_small_range(const MountedBlob& blob, uint64_t offset, size_t size);
  Bytes load_small_blob(const MountedBlob& blob);
  BundleKey find_bundle_key(const MountedBlob& blob);
  // Returns whether the read history had the blob's path already.
  bool record_read(const MountedBlob& blob);
  // Returns unverified content, or nullopt if the object fetcher is to get the blob.
  std::optional<Bytes> find_content(const MountedBlob& blob, const BundleKey& key);
  std::shared_ptr<const RangeSource> open_large_blob(const MountedBlob& blob);
  RangeSource open_remote_blob(const MountedBlob& blob) const;
  RangeSource extract_stored_blob(const MountedBlob& blob) const;

  const ObjectStore& objects_;
  ObjectFetcher& fetcher_;
  BundleCache& bundles_;
  Prefetcher& prefetcher_;
  ReadHistory& history_;
  const Path temporary_directory_;
  // The kernel caches what it has read, so these only bridge the requests for one file.
  LruCache<git::ObjectId, SmallBlob> small_blobs_;
  LruCache<git::ObjectId, RangeSource> large_blobs_;
  SingleFlight<git::ObjectId, std::shared_ptr<const SmallBlob>> small_loads_;
  SingleFlight<git::ObjectId, std::shared_ptr<const RangeSource>> large_loads_;
  std::mutex mutex_;
  absl::flat_hash_set<git::ObjectId> recently_used_blobs_;
  absl::flat_hash_set<git::ObjectId> previously_used_blobs_;
};

}  // namespace weir::client
