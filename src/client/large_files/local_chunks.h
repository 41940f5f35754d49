// Files that may already hold chunks of a blob. The caller verifies what it reads from them.

#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/large_files/blob_pack.h"
#include "client/store/staged_file.h"
#include "git/chunking/manifest.h"

namespace weir::client {

// The working-tree file of an earlier version. Thread-safe.
class PreviousVersion {
 public:
  // `manifest` describes the blob that `file` was checked out from.
  PreviousVersion(File file, const git::Manifest& manifest);

  // False if the file has been converted or edited to another size.
  bool has_size_of_blob() const { return file_.get_size() == blob_size_; }

  bool has_chunk(const git::ObjectId& chunk_id) const { return offsets_.contains(chunk_id); }
  // Fills `content`, of the chunk's size. Returns false if that version has no such chunk.
  bool try_read(const git::ObjectId& chunk_id, MutableByteView content) const;

  // Tells that `byte_count` more bytes of the file that replaces this one are written. The cached
  // pages far before that offset are dropped, so the new file reuses their memory. Not thread-safe.
  void release_pages(uint64_t byte_count);

 private:
  File file_;
  uint64_t replaced_bytes_ = 0;
  uint64_t released_bytes_ = 0;
  uint64_t blob_size_ = 0;
  absl::flat_hash_map<git::ObjectId, uint64_t> offsets_;
};

// The unfinished pack of a download, which outlives a failed or killed command, and beside it the
// encoded size of each chunk in it. Nothing is synced, since whatever is lost is downloaded again.
class PartialDownload {
 public:
  // If another process is downloading the blob, this one gets a private file that is not kept.
  // It also removes the partial downloads that were abandoned long ago.
  PartialDownload(const ObjectStore& store, const git::ObjectId& id, uint64_t blob_size);

  static bool exists(const ObjectStore& store, const git::ObjectId& id);

  const File& get_file() { return private_file_ ? private_file_->get_file() : *pack_file_; }

  // Appends what an earlier attempt stored for the chunk to `encoded`. Returns false, and appends
  // nothing, if it did not get that far. Thread-safe.
  bool try_read(size_t chunk_index, Bytes& encoded) const;
  // Records that `batch` is in the file.
  void record_batch(const ChunkBatch& batch) const;
  // Removes the record, once the file has been published.
  void finish() const;

 private:
  std::optional<File> pack_file_;  // Locked.
  std::optional<File> sizes_file_;
  std::optional<StagedFile> private_file_;
  std::vector<uint64_t> offsets_;  // Of each earlier chunk in the pack, and of the end of the last.
};

}  // namespace weir::client
