// Lets the downloads of a small transfer use one connection, one at a time.

#pragma once

#include <mutex>
#include <optional>

#include "util/error.h"

namespace weir::client {

// What those downloads share. Thread-safe.
class TransferQueue {
 private:
  friend class TransferPermit;

  std::mutex mutex_;             // Held by the download that has the permit.
  std::optional<Error> outage_;  // Guarded by `mutex_`.
};

// One download's permit. Not thread-safe.
class TransferPermit {
 public:
  // `queue` must outlive this object. With null, the download never waits.
  explicit TransferPermit(TransferQueue* queue = nullptr) : queue_(queue) {}

  // Call it before each attempt. It waits for the permit if there is a queue, and returns true
  // if the download has got it for the first time. Throws the error of record_outage().
  bool acquire();
  bool is_held() const { return lock_.owns_lock(); }
  void release() { lock_ = {}; }

  // The download has run out of retries. If it has the permit, those that wait for it fail too,
  // instead of each taking another retry timeout.
  void record_outage(const Error& error);

 private:
  TransferQueue* const queue_;
  std::unique_lock<std::mutex> lock_;
  bool has_had_permit_ = false;
};

}  // namespace weir::client
