// Lets the downloads of one transfer take turns on one connection: always if the transfer is small,
// and otherwise while the nodes refuse them as overloaded.

#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "util/clock.h"
#include "util/error.h"

namespace weir::client {

// What those downloads share. Thread-safe.
class TransferQueue {
 public:
  explicit TransferQueue(bool is_always_serial) : is_always_serial_(is_always_serial) {}

  bool is_always_serial() const { return is_always_serial_; }

 private:
  friend class TransferTurn;

  bool is_serial() const { return is_always_serial_ || Clock::now() < overload_end_time_.load(); }

  const bool is_always_serial_;
  std::atomic<Clock::time_point> overload_end_time_ = Clock::time_point::min();
  std::mutex mutex_;             // Held by the download that has the turn.
  std::optional<Error> outage_;  // Guarded by `mutex_`.
};

// One download's turn. Not thread-safe.
class TransferTurn {
 public:
  // `queue` must outlive this object. With null, the download never waits.
  explicit TransferTurn(TransferQueue* queue = nullptr) : queue_(queue) {}

  // Call it before each attempt. It waits for the turn if the transfer is serial, and returns true
  // if the download has got it for the first time. Throws the error of record_outage().
  bool acquire_if_serial();
  bool is_held() const { return lock_.owns_lock(); }
  void release() { lock_ = {}; }

  // A node has refused an attempt as overloaded.
  void record_refusal();
  // The download has run out of retries. If it has the turn, those that wait for it fail too,
  // instead of each taking another retry timeout.
  void record_outage(const Error& error);

 private:
  TransferQueue* const queue_;
  std::unique_lock<std::mutex> lock_;
  bool has_had_turn_ = false;
  int refusal_count_ = 0;
};

}  // namespace weir::client
