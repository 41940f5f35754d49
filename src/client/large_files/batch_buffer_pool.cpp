#include "client/large_files/batch_buffer_pool.h"

#include "git/chunking/chunk.h"
#include "platform/memory_limit.h"

namespace weir::client {

ChunkCollector::Batch BatchBufferPool::take_batch() {
  ChunkCollector::Batch batch;
  if (const std::scoped_lock lock(mutex_); !batches_.empty()) {
    batch = std::move(batches_.back());
    batches_.pop_back();
  }
  // Growing in steps would leave freed buffers behind.
  for (Bytes* buffer : {&batch.encoded, &batch.response}) {
    buffer->reserve(kBatchBytes + git::kMaxChunkBytes);
  }
  return batch;
}

void BatchBufferPool::return_batch(ChunkCollector::Batch batch) {
  const std::scoped_lock lock(mutex_);
  if (batches_.size() < max_count_) {
    batches_.push_back(std::move(batch));
  }
}

void BatchBufferPool::clear() {
  std::unique_lock lock(mutex_);
  const bool had_batches = !batches_.empty();
  batches_.clear();
  lock.unlock();
  if (had_batches) {
    release_free_memory();
  }
}

}  // namespace weir::client
