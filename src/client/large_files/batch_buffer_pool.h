#pragma once

#include <mutex>

#include "client/large_files/chunk_collector.h"

namespace weir::client {

// Keeps the buffers of finished batches, since new ones cost a page fault for every 4 KiB.
// Thread-safe.
class BatchBufferPool {
 public:
  static constexpr size_t kDefaultMaxCount = 8;

  explicit BatchBufferPool(size_t max_count = kDefaultMaxCount) : max_count_(max_count) {}

  ChunkCollector::Batch take_batch();
  void return_batch(ChunkCollector::Batch batch);
  // Returns the memory of the unused buffers to the system.
  void clear();

 private:
  const size_t max_count_;
  std::mutex mutex_;
  std::vector<ChunkCollector::Batch> batches_;
};

}  // namespace weir::client
