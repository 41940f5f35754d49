#pragma once

#include <mutex>

#include "client/fetch/blob_fetch.h"
#include "client/host_store/host_store.h"

namespace weir::client {

// Bounds the transfers of one round, as their progress receiver and their consumer. It delays a
// thread after a response, so that no node waits for a slow reader. Thread-safe.
class FollowThrottle final : public TransferProgress, public BlobConsumer {
 public:
  // `host_store` must outlive it.
  FollowThrottle(HostStore& host_store, uint64_t bytes_per_second)
      : host_store_(host_store), bytes_per_second_(bytes_per_second) {}

  // From now on, a transfer throws limit_exceeded once it has brought `byte_count` bytes.
  void limit_bytes(uint64_t byte_count) { remaining_bytes_ = static_cast<int64_t>(byte_count); }
  // Returns once no command of this user downloads anything.
  void wait_for_idle_host() const;

  void add_received(TransferPhase phase, uint64_t object_count, uint64_t byte_count) override;
  void add_expected_content(uint64_t byte_count) override { charge_bytes(byte_count); }
  void consume(size_t /*index*/, ByteView content) override { charge_bytes(content.size()); }

 private:
  void charge_bytes(uint64_t byte_count);

  HostStore& host_store_;
  const uint64_t bytes_per_second_;
  std::atomic<int64_t> remaining_bytes_ = 0;

  std::mutex mutex_;
  Clock::time_point paid_time_;  // When the bytes so far are within the rate.
};

}  // namespace weir::client
