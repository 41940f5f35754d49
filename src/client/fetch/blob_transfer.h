#pragma once

#include "client/fetch/record_receiver.h"
#include "client/large_files/download.h"

namespace weir::client {

// One fetch of blobs, as its sources see it. It delivers each blob once, verifies and stores it,
// and runs the downloads on a bounded number of threads. Thread-safe.
class BlobTransfer {
 public:
  using Buffers = RecordReceiver::Buffers;

  // The arguments must outlive it. With a null `store` nothing is stored, and with an empty
  // `read_base` no delta is requested.
  BlobTransfer(FetchContext& context, const ObjectStore* store, const BaseReader& read_base,
               const BlobRequest& request, BlobConsumer& consumer, TransferProgress& progress);

  FetchContext& get_context() const { return context_; }
  const ObjectStore* get_store() const { return store_; }
  const BlobRequest& get_request() const { return request_; }
  BlobConsumer& get_consumer() const { return consumer_; }
  TransferProgress& get_progress() const { return progress_; }
  RequestedBlobs& get_blobs() { return requested_; }
  size_t get_thread_count() const { return thread_count_; }
  bool allows_deltas() const { return allows_deltas_; }

  // Calls `download` in parallel for each index below `count`. The large blobs that are known by
  // now take longest, so they start first. `context` is the one that `download` uses.
  void run_downloads(const FetchContext& context, size_t count,
                     absl::FunctionRef<void(size_t index, Buffers& buffers)> download);
  void fetch_large_blobs();

  // Takes a message of records, as RecordReceiver::receive() does.
  void receive_piece(ByteView records, Buffers& buffers);
  // Resolves a blob that its source has itself verified, stored and passed to the consumer.
  void resolve_as_delivered(size_t index, uint64_t size);

  // Fetches the remaining large blobs, and makes all blobs durable and visible in the store.
  BlobFetchResult finish();

 private:
  void fetch_large_blob(const RequestedBlobs::LargeBlob& blob);

  FetchContext& context_;
  const ObjectStore* const store_;
  const BlobRequest& request_;
  BlobConsumer& consumer_;
  TransferProgress& progress_;
  const bool allows_deltas_;
  const size_t thread_count_;

  RequestedBlobs requested_;
  const std::unique_ptr<BlobPacks> packs_;
  RecordReceiver receiver_;
  LargeBlobDownloader large_blobs_;
};

}  // namespace weir::client
