#pragma once

#include "client/fetch/entry_spool.h"
#include "client/fetch/record_receiver.h"
#include "client/large_files/download.h"

namespace weir::client {

struct PieceOptions {
  // Whether the base of a delta may be in another piece of the same source, requested or not.
  bool is_chained = false;
  // The file in whose data the records lie, if any. The spool then does not copy its entries.
  std::shared_ptr<const MappedFile> file;
};

// One fetch of blobs, as its sources see it. It delivers each blob once, verifies and stores it,
// and runs the downloads on a bounded number of threads. The methods that downloads call are
// thread-safe.
class BlobTransfer {
 public:
  struct Buffers : RecordReceiver::Buffers {
    EntrySpool::Batch batch;
  };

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
  bool is_staging() const { return is_staging_; }
  bool allows_deltas() const { return read_base_ != nullptr; }
  // The blob `index` as a node is asked for it: without a base that this transfer cannot use.
  RequestedObject describe_blob(size_t index) const;

  // Calls `download` in parallel for each index below `count`. The large blobs that are known by
  // now take longest, so they start first. `context` is the one that `download` uses.
  void run_downloads(const FetchContext& context, size_t count,
                     absl::FunctionRef<void(size_t index, Buffers& buffers)> download);
  void fetch_large_blobs();

  // Takes a message of records, as RecordReceiver::receive() does.
  void receive_piece(ByteView records, Buffers& buffers, const PieceOptions& options = {});
  // Resolves a blob that its source has itself verified, stored and passed to the consumer.
  void resolve_as_delivered(size_t index, uint64_t size);

  // Resolves the blobs that need several entries of the chained pieces that have arrived.
  void resolve_chains();
  // Fetches the remaining large blobs, and makes all blobs durable and visible in the store.
  void commit_blobs();
  BlobFetchResult take_result();

  // From now on a small blob is only *staged*: it counts as resolved once its entries are in the
  // spool and its base is present.
  void start_staging() { is_staging_ = true; }
  // Makes the staged blobs whose base is gone pending again.
  void unstage_blobs_without_base();
  // Delivers the staged blobs, and frees the spool. A blob that does not match its id is pending.
  void finish_staging();

 private:
  LargeBlobRequest describe_large_blob(const RequestedBlobs::LargeBlob& blob);
  void fetch_large_blob(const LargeBlobRequest& request);
  bool has_base(size_t index, const EntrySpool::Item& item, Bytes& buffer) const;
  bool try_stage_blob(size_t index, Bytes& buffer);
  void deliver_staged_blobs();
  void deliver_chains(std::span<const size_t> indexes, size_t blobs_per_task, size_t thread_count);
  void reset_spool();

  FetchContext& context_;
  const ObjectStore* const store_;
  const BlobRequest& request_;
  BlobConsumer& consumer_;
  TransferProgress& progress_;
  const BaseReader& read_base_;
  const size_t thread_count_;

  RequestedBlobs requested_;
  const std::unique_ptr<BlobPacks> packs_;
  RecordReceiver receiver_;
  LargeBlobDownloader large_blobs_;

  bool is_staging_ = false;
  std::atomic<bool> has_chained_entries_ = false;
  std::optional<EntrySpool> spool_;               // Always set.
  std::vector<EntrySpool::Chain> staged_chains_;  // By index. Empty for a blob that is not staged.
};

}  // namespace weir::client
