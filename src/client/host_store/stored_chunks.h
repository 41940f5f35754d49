#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <span>

#include "client/host_store/store_directory.h"
#include "client/store/pack.h"
#include "git/chunking/manifest.h"

namespace weir::client {

// The host store's large blobs. A chunk is a file of its own, or a range of the pack in which a
// workspace keeps a blob. Whatever is returned is unverified. Thread-safe.
class StoredChunks {
 public:
  // `directory` must outlive this object.
  explicit StoredChunks(StoreDirectory& directory) : directory_(directory) {}

  // Appends the encoded chunk to `encoded`. Returns false, and appends nothing, if it is absent.
  // It knows the packs that existed at the last refresh_packs().
  bool try_read_chunk(const git::ObjectId& id, Bytes& encoded) const;
  bool has_chunks(std::span<const git::ChunkReference> chunks) const;
  void add_chunk(const git::ObjectId& id, ByteView encoded);
  void refresh_packs(git::HashAlgorithm algorithm);

  std::optional<git::Manifest> find_manifest(const git::ObjectId& blob_id) const;
  void add_manifest(const git::ObjectId& blob_id, const git::Manifest& manifest);

  // Returns the pack whose only entry is the blob, or null.
  PackPointer open_pack(const git::ObjectId& blob_id) const;
  // `pack_path` is a workspace's. It holds the chunks of the blob's manifest, with `encoded_sizes`,
  // from `chunks_offset` on.
  void add_pack(const git::ObjectId& blob_id, const Path& pack_path, uint64_t chunks_offset,
                std::span<const uint32_t> encoded_sizes);
  // Follows a workspace's pack that has moved to `pack_path`.
  void update_pack_path(const git::ObjectId& blob_id, const Path& pack_path);
  // For a pack that a workspace has let go of. If no workspace has it, and their packs hold most of
  // its chunks, only the other chunks stay.
  void release_pack(const git::ObjectId& blob_id);
  void remove_blob(const git::ObjectId& blob_id) const;
  void remove_blob_unless_shared(const git::ObjectId& blob_id) const;

  // A file with the blob's content, which shares its blocks with working-tree files.
  std::optional<File> open_reflink(const git::ObjectId& blob_id) const;
  // Does nothing unless the file system has reflinks.
  void add_reflink(const git::ObjectId& blob_id, const File& file);

 private:
  struct PackedChunk {
    git::ObjectId id;
    uint64_t offset = 0;
    uint32_t size = 0;
  };
  using Location = std::pair<git::ObjectId, PackedChunk>;  // The blob, and its chunk.

  std::vector<PackedChunk> list_packed_chunks(const git::ObjectId& blob_id) const;
  std::vector<Location> find_locations(const git::ObjectId& id) const;
  bool try_read_packed_chunk(const Location& location, Bytes& encoded) const;

  StoreDirectory& directory_;

  mutable std::mutex mutex_;
  ChangeDetector blob_changes_;
  absl::flat_hash_set<git::ObjectId> indexed_blobs_;
  absl::flat_hash_map<git::ObjectId, std::vector<Location>> locations_;  // By chunk.
};

}  // namespace weir::client
