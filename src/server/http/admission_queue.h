#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <condition_variable>
#include <mutex>
#include <optional>

#include "server/http/requester.h"

namespace weir::server {

struct AdmissionLimits {
  size_t max_running_count;  // Requests that are computing.
  // Admitted requests, including those that are blocked on a slow client. It bounds memory.
  size_t max_admitted_count;
  size_t max_queued_count;
  // A queued request is refused once the queue has been paused for memory for this long in total.
  Milliseconds max_memory_wait = std::chrono::minutes(2);
};

// How a request waits when no slot is free.
struct QueuePolicy {
  // A native client retries by itself, so it is refused after a short wait. Stock Git cannot retry,
  // so its requests use Deadline::max() and are refused only when the queue is full, or lacks
  // memory.
  Deadline deadline = get_deadline_after(std::chrono::seconds(5));
  // Called about once a second while queued. An exception leaves the queue.
  std::function<void()> on_waiting;
  // Set if keepalives start the response once the request has arrived whole. No status can refuse
  // it after that, so it keeps its entry in the queue.
  bool has_keepalives = false;
};

struct AdmissionStatistics {
  size_t running_count = 0;
  size_t admitted_count = 0;
  size_t queued_count = 0;
  uint64_t refused_count = 0;
};

// The slots and the queue of one cost class. Thread-safe.
//
// A free slot goes to the identity that holds the fewest, then to a request that has arrived whole,
// and then to the one whose sync started first. No identity holds more than its share of the
// slots. A waiting request evicts stalled uploads. In a full queue a new request displaces one of
// an identity that has more of them queued, or, if it has arrived whole, one that has not. If
// that one has keepalives it stays, and the queue grows past its limit, by at most a quarter.
// Otherwise a request that was refused before displaces the youngest one whose client retries.
//
// When slots are scarce, the queue parks the holders that are stalled in a remote read
// (util/outage.h). They go on, but hold no slot any more. At most `max_admitted_count` are parked,
// which bounds memory.
class AdmissionQueue {
 public:
  using Slot = std::list<const Requester*>::iterator;

  // `name` is for messages, and must outlive the queue.
  // With `pauses_for_memory`, no slot is granted while an admitted read waits for memory.
  AdmissionQueue(std::string_view name, const AdmissionLimits& limits,
                 bool pauses_for_memory = false)
      : name_(name), limits_(limits), pauses_for_memory_(pauses_for_memory) {}

  // `requester` must live until release(). Throws overloaded.
  Slot acquire(const Requester& requester, const QueuePolicy& policy);
  void release(Slot slot);

  // Between these calls a holder does not count as running. An admitted request never waits again,
  // so the running count can pass its limit for a while.
  void suspend();
  void resume();

  // Whether a request has released its slot in the last few seconds.
  bool is_advancing() const;

  const AdmissionLimits& get_limits() const { return limits_; }
  AdmissionStatistics get_statistics() const;

 private:
  struct Usage {
    size_t admitted_count = 0;
    size_t queued_count = 0;
  };
  struct Waiter {
    const Requester& requester;
    Usage& usage;  // Valid while the waiter is queued.
    const bool has_keepalives;
    const bool can_retry;  // Whether its client repeats a refused request.
    const bool is_received = requester.is_received();
    std::condition_variable decided;
    std::optional<Slot> slot;
    bool is_queued = true;
  };
  using WaiterList = std::list<Waiter*>;

  // These require `mutex_`.
  void wait_for_decision(Waiter& waiter, const QueuePolicy& policy,
                         std::unique_lock<std::mutex>& lock);
  void park_stalled_readers();
  bool is_paused() const;
  bool has_free_slot() const;
  bool is_at_share(const Usage& usage) const;
  Slot occupy_slot(const Requester& requester, Usage& usage);
  void free_slot(Slot slot);
  void remove_from_usage(const Requester& requester);
  void admit_waiters();
  // Returns the end if no waiter is to be displaced by `requester`.
  WaiterList::iterator find_displaced_waiter(const Requester& requester, const Usage& usage);
  WaiterList::iterator find_younger_waiter(const Requester& requester, const Usage& usage);
  bool has_overflow_capacity() const;
  void dequeue(WaiterList::iterator position);
  void erase_if_unused(const std::string& identity);
  [[noreturn]] void refuse();

  const std::string_view name_;
  const AdmissionLimits limits_;
  const bool pauses_for_memory_;
  mutable std::mutex mutex_;
  std::list<const Requester*> holders_;
  std::list<const Requester*> parked_;
  // The addresses of the elements of `parked_`.
  absl::flat_hash_set<const Requester* const*> parked_slots_;
  Deadline next_parking_time_;
  Deadline advancing_end_time_ = Deadline::min();
  WaiterList waiters_;  // While a slot is free, each of them is at its identity's share.
  absl::node_hash_map<std::string, Usage> usage_by_identity_;
  size_t running_count_ = 0;
  uint64_t refused_count_ = 0;
};

}  // namespace weir::server
