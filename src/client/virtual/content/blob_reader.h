#pragma once

#include "client/virtual/content/failed_reads.h"
#include "client/virtual/content/open_large_blobs.h"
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
  MountedBlobReader(const ObjectStore& objects, ObjectFetcher& fetcher, BlobGroupCache& groups,
                    Prefetcher& prefetcher, ReadHistory& history, Path temporary_directory);

  // Returns verified bytes, fewer than `size` only at the end of the blob. Throws corruption if the
  // blob does not have the size that the server has stated. It may throw RequestCancelled.
  Bytes read_range(const MountedBlob& blob, uint64_t offset, size_t size);

  // Notes that a program has used a file whose content the kernel has cached.
  void record_cached_read(const MountedBlob& blob);

  // Frees the buffers and files of idle large blobs, and the packs that the host store has evicted.
  void close_idle_blobs();

 private:
  // A blob that the kernel reads with several requests.
  struct SmallBlob {
    Bytes content;
    mutable std::atomic<uint64_t> served_bytes = 0;
  };

  // Returns the verified content if this host has it. It never waits for the network.
  std::optional<Bytes> try_read_locally(const MountedBlob& blob);
  // The range lies within the blob.
  Bytes load_range(const MountedBlob& blob, uint64_t offset, size_t size);
  Bytes read_small_range(const MountedBlob& blob, uint64_t offset, size_t size);
  Bytes load_small_blob(const MountedBlob& blob);
  BlobGroupKey find_group_key(const MountedBlob& blob);
  void record_read(const MountedBlob& blob, bool was_missed);

  const ObjectStore& objects_;
  ObjectFetcher& fetcher_;
  BlobGroupCache& groups_;
  Prefetcher& prefetcher_;
  ReadHistory& history_;
  OpenLargeBlobs large_blobs_;
  FailedReads failed_reads_;
  // The kernel caches what it has read, so this only bridges the requests for one file.
  LruCache<git::ObjectId, SmallBlob> small_blobs_;
  SingleFlight<git::ObjectId, std::shared_ptr<const SmallBlob>> small_loads_;
};

}  // namespace weir::client
