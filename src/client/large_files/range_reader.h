#pragma once

#include <future>
#include <map>

#include "client/large_files/batch_buffer_pool.h"

namespace weir::client {

// Reads parts of one blob of at least wire::kLargeBlobBytes. It fetches only the chunks that are
// read, more while reads are sequential, and keeps them in the host store. Each chunk is checked
// against the blob's verified manifest. It holds up to 32 MiB, and frees a batch of chunks once
// it has returned as many bytes of it. Thread-safe.
class LargeBlobReader {
 public:
  static constexpr size_t kMaxBatchCount = 16;

  // It makes no request. `buffers` must outlive it.
  LargeBlobReader(const FetchContext& context, const git::ObjectId& id, uint64_t size,
                  BatchBufferPool& buffers);
  // Cancels the reads ahead.
  ~LargeBlobReader();

  // Fills all of `output`, which ends at or before the end of the blob, or throws. A lower
  // `max_batch_count` shortens the read ahead.
  void read_at(uint64_t offset, MutableByteView output, size_t max_batch_count = kMaxBatchCount);

 private:
  using BatchFuture = std::shared_future<Bytes>;
  struct Batch {
    size_t end = 0;  // The index after its last chunk.
    BatchFuture content;
    bool is_read_ahead = false;
    uint64_t last_use = 0;
    uint64_t returned_bytes = 0;
  };
  using Batches = std::map<size_t, Batch>;  // By the index of the first chunk. They are disjoint.

  void load_manifest();
  size_t find_chunk(uint64_t offset) const;
  // Returns the batch that has the chunk `index`, and starts one that ends by `limit` if none has.
  Batches::iterator find_or_start_batch(size_t index, size_t limit, std::launch policy);
  Bytes collect_batch(size_t begin, size_t end);
  bool is_sequential(uint64_t offset) const;
  void read_ahead(uint64_t end_offset, size_t max_batch_count);
  void count_returned_bytes(size_t begin, uint64_t byte_count);
  void drop_old_batches();

  std::stop_source stop_source_;
  const std::stop_callback<std::function<void()>> stop_callback_;
  FetchContext context_;
  const git::ObjectId id_;
  const uint64_t size_;
  TransferProgress progress_;
  BatchBufferPool& buffers_;

  std::mutex mutex_;
  git::Manifest manifest_;         // Constant once `offsets_` is set.
  std::vector<uint64_t> offsets_;  // Of each chunk, and of the end.
  uint64_t next_offset_ = 0;       // Where a sequential read would start.
  uint64_t sequential_bytes_ = 0;
  uint64_t use_count_ = 0;
  Batches batches_;  // Last: its destructor waits for the threads that use the other members.
};

// Gives the host store all that a LargeBlobReader of the blob `id` needs. `context` has a store.
void prefetch_large_blob(FetchContext& context, const git::ObjectId& id, size_t thread_count);

}  // namespace weir::client
