#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <mutex>

#include "server/http/requester.h"

namespace weir::server {

// The budget for what request bodies occupy in memory. Thread-safe.
//
// The size of a body is often unknown, so a reservation grows as it is read. Requests that wait to
// grow could hold the whole budget between them, so one at a time may exceed it. The total is
// therefore at most the budget plus the largest request. Large reservations together get less
// than one identity's share, which leaves budget for small ones.
class RequestMemory {
 public:
  // One thread at a time uses it.
  class Reservation {
   public:
    // The references must outlive it. `on_waiting` is called twice a second during a wait, under
    // the budget's mutex, and an exception ends the wait.
    Reservation(RequestMemory& memory, const Requester& requester,
                std::function<void()> on_waiting = {})
        : memory_(memory), requester_(requester), on_waiting_(std::move(on_waiting)) {}
    Reservation(Reservation&&) = delete;
    ~Reservation();

    // Waits until it holds `total_bytes`, and evicts stalled uploads meanwhile. Throws overloaded
    // after a timeout, or if too many requests wait.
    void grow(uint64_t total_bytes);

   private:
    // These require the mutex.
    void wait_for_budget(uint64_t total_bytes, std::unique_lock<std::mutex>& lock);
    bool is_within_identity_share(uint64_t total_bytes) const;
    bool fits_budget(uint64_t total_bytes) const;

    RequestMemory& memory_;
    const Requester& requester_;
    const std::function<void()> on_waiting_;
    uint64_t size_bytes_ = 0;  // Within the budget. Bytes above it are not counted.
    std::list<const Requester*>::iterator position_;  // Valid if `size_bytes_` is not zero.
  };

  explicit RequestMemory(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  void set_budget(uint64_t budget_bytes);
  uint64_t get_reserved_bytes() const;

 private:
  struct Usage {
    uint64_t reserved_bytes = 0;
    size_t waiter_count = 0;
  };

  // These require `mutex_`.
  Usage get_usage(const std::string& identity) const;
  void set_usage(const std::string& identity, Usage usage);

  mutable std::mutex mutex_;
  std::condition_variable released_;
  uint64_t budget_bytes_;
  Usage total_;
  absl::flat_hash_map<std::string, Usage> usage_by_identity_;
  std::list<const Requester*> holders_;
  const Reservation* over_budget_reservation_ = nullptr;
};

}  // namespace weir::server
