// Decides which request of one cost class gets a slot, and which is refused. It has no lock, no
// clock and no I/O, and each decision takes logarithmic time.
//
// A free slot goes to the identity that holds the fewest, then to a request that has arrived whole,
// then to one of a small transfer, and then to the one whose sync began first. Syncs therefore
// finish in order, and a later one uses the slots that earlier ones leave free. Every
// kAgingInterval-th slot goes to the whole request that has waited longest instead, so neither long
// syncs nor false ages starve it. No identity holds more than its share of the slots.
//
// Only the waiters that hold a thread count towards `max_queued_count`. Past it, a new one
// displaces one of an identity that has more of them or, if it has arrived whole, one that has not.
// If that one has keepalives it stays, and the queue grows by at most a quarter. Otherwise a
// request that states its age displaces the youngest one of its identity whose client retries.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <optional>
#include <set>
#include <string>

#include "util/clock.h"

namespace weir::server {

struct AdmissionLimits {
  size_t max_running_count;  // Requests that compute, or send as fast as the link allows.
  // Admitted requests, including those that are blocked on a slow client. It bounds memory.
  size_t max_admitted_count;
  size_t max_queued_count;  // Waiters that hold a thread.
  // A queued request is refused once the queue has been paused for memory for this long in total.
  Milliseconds max_memory_wait = std::chrono::minutes(2);
};

class SlotScheduler {
 public:
  using RequestId = uint64_t;

  static constexpr uint64_t kAgingInterval = 16;

  struct Arrival {
    Clock::time_point start_time;  // Of the sync that the request belongs to.
    bool has_stated_age = false;
    bool is_small_transfer = false;
    bool is_received = true;
    bool holds_thread = true;
    bool can_retry = true;        // Whether its client repeats a refused request.
    bool has_keepalives = false;  // They start its response, so no status can refuse it.
  };

  struct Decision {
    bool is_admitted = false;
    // The new request, or a waiter that it displaces. The caller must remove() it.
    std::optional<RequestId> refused_id;
  };

  explicit SlotScheduler(const AdmissionLimits& limits)
      : limits_(limits), running_limit_(limits.max_running_count) {}

  // `id` must be greater than all earlier ones. Call remove() for it even if this throws.
  Decision add(RequestId id, const std::string& identity, const Arrival& arrival);

  // The methods below allocate no memory. After each change, call admit_next() until it fails.
  std::optional<RequestId> admit_next();
  // Does nothing for an unknown `id`.
  void remove(RequestId id);
  // An admitted request never waits again, so the running count can pass its limit for a while.
  void set_running(RequestId id, bool is_running);
  // Lets an admitted request go on without its slot, if slots are scarce. At most
  // `max_admitted_count` are parked, which bounds memory.
  void try_park(RequestId id);
  void set_running_limit(size_t count) { running_limit_ = count; }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }

  // Whether one identity's share of the slots is taken.
  bool are_slots_scarce() const;
  // The number of waiters that lack a slot such as the admitted request `id` holds.
  size_t count_waiters_behind(RequestId id) const;
  // Calls `visit` with the id of each waiter, in the order of their syncs.
  template <typename Visit>
  void visit_waiters(Visit visit) const {
    for (const OrderKey& key : waiters_) {
      visit(std::get<RequestId>(key));
    }
  }

  size_t get_running_count() const { return running_count_; }
  size_t get_admitted_count() const { return holder_count_ + parked_count_; }
  size_t get_queued_count() const { return waiters_.size(); }

 private:
  // In these keys, the first bool is true for a request that has not arrived whole, and the second
  // is false for one of a small transfer.
  using OrderKey = std::tuple<bool, bool, Clock::time_point, RequestId>;
  using ArrivalKey = std::pair<bool, RequestId>;

  struct Identity;
  // An identity's slot count, or SIZE_MAX if it has no waiter, and its first waiter.
  using GrantKey = std::tuple<size_t, OrderKey, const Identity*>;
  // The number of an identity's waiters that hold a thread, and the last of them.
  using LoadKey = std::tuple<size_t, ArrivalKey, const Identity*>;

  struct Identity {
    size_t request_count = 0;
    size_t holder_count = 0;
    std::set<OrderKey> waiters;
    std::set<ArrivalKey> thread_waiters;
    std::set<OrderKey> retrying_waiters;  // Those of `thread_waiters` that an older one displaces.
    std::set<GrantKey>::iterator grant_position;
    std::set<LoadKey>::iterator load_position;
  };

  enum class State : uint8_t { queued, holding, parked };

  struct Entry {
    std::pair<const std::string, Identity>* owner;
    Arrival arrival;
    State state = State::queued;
    bool is_running = false;
  };

  static OrderKey make_order_key(RequestId id, const Arrival& arrival) {
    return {!arrival.is_received, !arrival.is_small_transfer, arrival.start_time, id};
  }

  std::pair<const std::string, Identity>& find_or_add_identity(const std::string& name);
  bool has_free_slot() const;
  bool is_at_share(const Identity& identity) const;
  std::optional<RequestId> choose_refused_request(RequestId id, const Entry& entry) const;
  void enqueue(RequestId id, const Entry& entry);
  void dequeue(RequestId id, const Entry& entry);
  void occupy_slot(Entry& entry);
  void update_keys(Identity& identity);

  const AdmissionLimits limits_;
  size_t running_limit_;
  bool is_paused_ = false;
  absl::flat_hash_map<RequestId, Entry> entries_;
  absl::node_hash_map<std::string, Identity> identities_;
  std::set<GrantKey> grant_order_;  // One element for each identity, as in `load_order_`.
  std::set<LoadKey> load_order_;
  std::set<OrderKey> waiters_;
  std::set<ArrivalKey> arrival_order_;  // Of `waiters_`.
  size_t thread_waiter_count_ = 0;
  size_t running_count_ = 0;
  size_t holder_count_ = 0;
  size_t parked_count_ = 0;
  uint64_t grant_count_ = 0;  // Of the slots that went to a waiter.
};

}  // namespace weir::server
