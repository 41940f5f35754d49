#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <vector>

#include "util/bytes.h"

namespace weir::client {

// The buffers in which one blob is built. They only grow.
struct BlobBuffers {
  BlobBuffers();

  Bytes inflated;
  Bytes base;
  Bytes result;
};

// Buffers grow to the size of their longest blob, and a fetch has more threads than cores. So long
// blobs share a few buffers, and the memory does not follow the number of threads. Thread-safe.
class LongBlobBuffers {
 public:
  // A shorter blob is built in its thread's own buffers.
  static constexpr uint64_t kMinBlobBytes = 512 * kKibibyte;

  // Exchanges a thread's buffers for shared ones until it is destroyed. Views into the thread's
  // buffers stay valid. A thread has one at a time.
  class Lease {
   public:
    // The arguments must outlive it.
    Lease(LongBlobBuffers& pool, BlobBuffers& buffers) : pool_(pool), buffers_(buffers) {}
    Lease(Lease&&) = delete;
    ~Lease();

    // Waits for shared buffers if `byte_count` needs them and it has none yet.
    void prepare_buffers(uint64_t byte_count);

   private:
    LongBlobBuffers& pool_;
    BlobBuffers& buffers_;
    std::optional<BlobBuffers> own_buffers_;  // Set during the exchange.
  };

  // The number of long blobs that are built at once.
  static size_t get_capacity();

  void release_unused();

 private:
  std::mutex mutex_;
  std::condition_variable returned_;
  size_t available_count_ = get_capacity();
  std::vector<BlobBuffers> unused_;  // The others are created on demand.
};

}  // namespace weir::client
