#pragma once

#include <condition_variable>

#include "client/large_files/batch_buffer_pool.h"
#include "client/large_files/blob_stream.h"
#include "client/large_files/local_chunks.h"
#include "client/sources/fetch_context.h"
#include "client/store/object_store.h"
#include "client/transport/progress.h"
#include "wire/history.h"

namespace weir::client {

struct LargeBlobRequest {
  wire::LargeBlob blob;
  // Optional. A similar blob, and a function that opens its checked-out file if there is one.
  std::optional<git::ObjectId> base_id;
  std::function<bool()> trusts_base_file;  // Whether that file is expected to be unedited.
  std::function<std::optional<File>()> open_base_file;
  // Optional. Returns a stream that also gets the content, or null.
  std::function<std::unique_ptr<BlobStream>()> open_stream;
};

// Fetches blobs of any size, each into a pack of its own. Thread-safe: concurrent downloads share
// one budget of threads and buffers, and wait for their part of it.
class LargeBlobDownloader {
 public:
  // The arguments must outlive it. With a null `store`, blobs are verified and streamed, and
  // only the host store keeps what was downloaded.
  LargeBlobDownloader(FetchContext& context, const ObjectStore* store, TransferProgress& progress);

  // Chunks come from an interrupted earlier download, the host store, the base's file, or else from
  // several nodes at once. Nothing is visible until the whole blob matches its id. Throws expired
  // or not_found if the cluster lacks the blob.
  void download(const LargeBlobRequest& request);
  // Starts to get the chunks of `requests` from other hosts, in that order, so that download() does
  // not wait for each batch to pass through the tree of hosts. Returns null unless hosts serve each
  // other here. It holds the manifests in memory, until download() or the next call.
  [[nodiscard]] std::unique_ptr<Prefetch> prefetch(std::span<const LargeBlobRequest> requests);
  // Frees the buffers that are kept for later downloads.
  void release_buffers() { buffers_.clear(); }

 private:
  std::vector<Bytes> list_shared_requests(const LargeBlobRequest& request);
  // Asks a node, unless prefetch() has left the manifest.
  git::Manifest take_manifest(const git::ObjectId& id);
  void keep_manifest(const git::ObjectId& id, git::Manifest manifest);
  // With `keeps_manifest`, a second call makes no request.
  std::optional<PreviousVersion> open_previous_version(const LargeBlobRequest& request,
                                                       bool keeps_manifest);
  bool try_use_host_store(const LargeBlobRequest& request);
  // These return false if the chunks of `manifest` are not the blob.
  bool try_download(const LargeBlobRequest& request, const git::Manifest& manifest);
  bool download_chunks(const LargeBlobRequest& request, const git::Manifest& manifest,
                       bool checks_each_chunk);

  FetchContext& context_;
  const ObjectStore* const store_;
  TransferProgress& progress_;
  BatchBufferPool buffers_;

  std::mutex mutex_;
  std::condition_variable threads_released_;
  size_t used_thread_count_ = 0;
  absl::flat_hash_map<git::ObjectId, git::Manifest> manifests_;
};

}  // namespace weir::client
