#pragma once

#include "client/fetch/blob_buffers.h"
#include "client/fetch/blob_packs.h"
#include "client/fetch/received_entry.h"
#include "client/fetch/requested_blobs.h"

namespace weir::client {

// Turns records into verified objects, with one inflate and one hash each, and passes them to the
// packs and to the consumer. Thread-safe, with one Buffers for each thread.
class RecordReceiver {
 public:
  struct Buffers : BlobBuffers {
    Buffers();

    Bytes message;
    Bytes group;
    EntryRun run;
  };

  // Gets each entry, with the index of its blob if that is pending. Returns true if it keeps the
  // entry for receive_chain().
  using EntryFilter = absl::FunctionRef<bool(const ReceivedEntry&, std::optional<size_t> index)>;
  // The result is valid until the next call.
  using ChainReader = absl::FunctionRef<ReceivedEntry(size_t depth)>;

  // The arguments must outlive the receiver. `packs` may be null, and `read_base` may be empty.
  RecordReceiver(RequestedBlobs& requested, BlobPacks* packs, const BaseReader& read_base,
                 BlobConsumer& consumer, TransferProgress& progress)
      : requested_(requested),
        packs_(packs),
        read_base_(read_base),
        consumer_(consumer),
        progress_(progress) {}

  // Resolves the pending blobs that `message` answers and ignores its other records. Throws
  // corruption for wrong bytes; the records before them stay resolved. A delta that cannot be used
  // is only rejected, since the fault may be in the local base.
  void receive(ByteView message, Buffers& buffers, EntryFilter try_defer);
  // Resolves the pending blob `index` from `entry_count` entries. The one at depth 0 is the blob's,
  // and each other is the base of the one before it. Wrong bytes only reject the blob's delta. Call
  // flush_run() after a series of these calls.
  void receive_chain(size_t index, size_t entry_count, ChainReader read_entry, Buffers& buffers);
  // Moves the entries that `buffers` have collected into the packs.
  void flush_run(Buffers& buffers);
  // Frees the shared buffers of long blobs that no thread is using.
  void release_long_buffers() { long_buffers_.release_unused(); }

  // Counts a blob that was delivered by other means.
  void count_blob(uint64_t size);
  // Leaves `missing` empty.
  BlobFetchResult get_totals() const;

 private:
  struct Base {
    ByteView content;
    EntryChain chain;  // Empty unless the store has the base in a form that can be copied.
  };

  struct Delta {
    git::ObjectId base_id;
    ByteView instructions;
    ByteView stream;  // The same as a zlib stream. Empty if they did not arrive as one.
  };

  void receive_group(const wire::Record& group, Buffers& buffers, EntryFilter try_defer);
  void receive_record(const wire::Record& record, Buffers& buffers, EntryFilter try_defer);
  void receive_entry(size_t index, const ReceivedEntry& entry, Buffers& buffers);
  void receive_composed(size_t index, size_t entry_count, ChainReader read_entry, Buffers& buffers);
  // `entry` is the pack entry of the object, or is empty for a blob.
  void receive_whole(size_t index, git::ObjectType type, ByteView content, ByteView entry,
                     EntryRun& run);
  void receive_delta(size_t index, const Delta& delta, Buffers& buffers,
                     LongBlobBuffers::Lease& lease);
  std::optional<Base> read_consumer_base(size_t index, const git::ObjectId& id,
                                         Bytes& buffer) const;
  std::optional<Base> read_stored_base(const git::ObjectId& id, Bytes& buffer) const;
  void store_delta(const git::ObjectId& id, const Delta& delta, const Base& base, ByteView content,
                   EntryRun& run);
  void deliver(size_t index, ByteView content, std::optional<ByteView> delta = std::nullopt);

  RequestedBlobs& requested_;
  BlobPacks* const packs_;
  const BaseReader& read_base_;
  BlobConsumer& consumer_;
  TransferProgress& progress_;
  LongBlobBuffers long_buffers_;

  std::atomic<uint64_t> blob_count_ = 0;
  std::atomic<uint64_t> delta_count_ = 0;
  std::atomic<uint64_t> content_bytes_ = 0;
};

}  // namespace weir::client
