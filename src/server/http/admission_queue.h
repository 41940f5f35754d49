#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "server/http/requester.h"
#include "server/http/slot_scheduler.h"

namespace weir::server {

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

// Carries out the decisions of one cost class's SlotScheduler. Thread-safe.
class AdmissionQueue {
 public:
  struct EntryOptions {
    bool holds_thread = true;  // While it waits.
    // If set, it receives the entry's position, or zero. Such an entry outlasts the policy's
    // deadline for as long as the queue advances. It must outlive the entry.
    std::atomic<size_t>* position = nullptr;
  };

  // One request, from its arrival to the release of its slot. One thread at a time uses it.
  class Entry {
   public:
    Entry(AdmissionQueue& queue, const QueuePolicy& policy, const EntryOptions& options)
        : queue_(queue), deadline_(policy.deadline), position_(options.position) {}
    Entry(Entry&&) = delete;
    ~Entry();

    bool is_queued() const;
    // Returns once the entry has a slot. Throws overloaded if it is refused, which it is at once if
    // it is still queued at `deadline`. Calls `on_waiting`, if set, about once a second.
    void wait_for_slot(Deadline deadline, const std::function<void()>& on_waiting);
    // Calls `callback` once the entry is admitted or refused, at once if it has been. It runs under
    // the queue's mutex.
    void set_decision_callback(std::function<void()> callback);
    // Until the next call, the queue evicts `requester` if its upload stalls, and parks it if a
    // remote read does. It may be null.
    void set_requester(const Requester* requester);
    void set_running(bool is_running);

   private:
    friend class AdmissionQueue;
    enum class State : uint8_t { queued, admitted, refused, out_of_memory };

    AdmissionQueue& queue_;
    const Deadline deadline_;
    std::atomic<size_t>* const position_;
    // The queue's mutex guards these.
    SlotScheduler::RequestId id_ = 0;
    State state_ = State::queued;
    const Requester* requester_ = nullptr;
    Clock::duration initial_paused_duration_{};  // The queue's, at the entry's arrival.
    std::condition_variable decided_;
    std::function<void()> on_decision_;
  };

  // `name` is for messages, and must outlive the queue.
  // With `pauses_for_memory`, no slot is granted while an admitted read waits for memory.
  AdmissionQueue(std::string_view name, const AdmissionLimits& limits,
                 bool pauses_for_memory = false)
      : name_(name), limits_(limits), pauses_for_memory_(pauses_for_memory), scheduler_(limits) {}

  // The entry is admitted, queued or refused. `requester` is as for Entry::set_requester().
  std::unique_ptr<Entry> add_entry(const Requester& requester, const QueuePolicy& policy,
                                   const EntryOptions& options);

  // Call it several times a second. It evicts stalled uploads for the waiters, parks the holders
  // that are stalled in a remote read (util/outage.h), publishes positions, and refuses the waiters
  // that have timed out.
  void maintain(Clock::time_point now);
  void set_running_limit(size_t count);

  // Whether a request has released its slot in the last few seconds.
  bool is_advancing() const;

  const AdmissionLimits& get_limits() const { return limits_; }
  AdmissionStatistics get_statistics() const;

 private:
  using EntryMap = std::map<SlotScheduler::RequestId, Entry*>;

  // These require `mutex_`.
  void admit_waiters();
  // Ends the wait of `entry`.
  void decide(Entry& entry, Entry::State state);
  void handle_stalled_holders();
  void check_waiters(Clock::time_point now);

  const std::string_view name_;
  const AdmissionLimits limits_;
  const bool pauses_for_memory_;
  mutable std::mutex mutex_;
  SlotScheduler scheduler_;
  EntryMap waiters_;
  EntryMap holders_;
  SlotScheduler::RequestId last_id_ = 0;
  bool is_paused_ = false;
  Clock::duration paused_duration_{};  // In total.
  Clock::time_point maintenance_time_ = Clock::now();
  Deadline next_check_time_;
  Deadline advancing_end_time_ = Deadline::min();
  uint64_t refused_count_ = 0;
};

}  // namespace weir::server
