#pragma once

#include <list>

#include "client/fetch/object_fetcher.h"
#include "client/large_files/range_reader.h"

namespace weir::client {

// The readers of a mount's large blobs. The kernel reports neither open nor close to a mount, so a
// blob counts as open from its first read until all its bytes are served or it is idle.
// Thread-safe.
class OpenLargeBlobs {
 public:
  // The references must outlive it. It puts unnamed temporary files in `temporary_directory`.
  OpenLargeBlobs(const ObjectStore& objects, ObjectFetcher& fetcher, Path temporary_directory)
      : objects_(objects),
        fetcher_(fetcher),
        temporary_directory_(std::move(temporary_directory)) {}

  // Fills `output` with verified bytes. Throws corruption unless the blob has `blob_size` bytes.
  void read_at(const git::ObjectId& id, uint64_t blob_size, uint64_t offset,
               MutableByteView output);
  // Frees the buffers and files of the blobs that were not read for a minute.
  void close_idle_blobs();

 private:
  struct Blob;
  using BlobList = std::list<std::shared_ptr<Blob>>;

  // Does nothing if `blob` has its source.
  void open_source(Blob& blob);
  void read_unextracted_blob(Blob& blob, uint64_t offset, MutableByteView output,
                             size_t batch_count) const;
  File extract_stored_blob(const Blob& blob) const;
  void close_excess_blobs();
  // Calls `should_close` under `mutex_`, for the most recently read blob first.
  void close_blobs_if(absl::FunctionRef<bool(const Blob&)> should_close);

  const ObjectStore& objects_;
  ObjectFetcher& fetcher_;
  const Path temporary_directory_;
  BatchBufferPool buffers_;
  std::mutex mutex_;  // Taken after a Blob's.
  BlobList blobs_;    // The most recently read is first.
};

// The content of a blob has another size than the mount shows for it.
class WrongSizeError final : public Error {
 public:
  WrongSizeError(const git::ObjectId& id, uint64_t stated_size, uint64_t actual_size)
      : Error(ErrorCode::corruption, "blob {} has {} bytes, but the server stated {}", id,
              actual_size, stated_size),
        actual_size_(actual_size) {}

  uint64_t get_actual_size() const { return actual_size_; }

 private:
  uint64_t actual_size_;
};

// Throws corruption unless a blob that was read locally has the expected id and size.
void check_mounted_blob(const git::ObjectId& expected_id, uint64_t expected_size,
                        const git::ObjectId& actual_id, uint64_t actual_size);

}  // namespace weir::client
