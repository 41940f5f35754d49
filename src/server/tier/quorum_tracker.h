// Records the intervals in which this voter has passed read barriers, on a thread that never waits
// for the object store. Times are Unix times in milliseconds, since a monotonic clock omits a
// suspension of the machine. The intervals are stored in etcd/quorum-intervals.

#pragma once

#include <mutex>

#include "platform/threads.h"
#include "replication/replica.h"

namespace weir::server {

// Thread-safe.
class QuorumTracker {
 public:
  // A longer time from the end of one barrier to the start of the next ends an interval.
  static constexpr uint64_t kMaxGapMs = 5'000;

  // `replica` must outlive the tracker.
  explicit QuorumTracker(replication::Replica& replica);
  QuorumTracker(QuorumTracker&&) = delete;
  ~QuorumTracker();

  // Takes a read barrier, and records it if it passes. A quorum of etcd alone serves nothing.
  void sample_quorum();
  // Whether one interval began no later than `max_start_ms`, and lasted until `min_end_ms`.
  bool has_interval(uint64_t max_start_ms, uint64_t min_end_ms) const;
  // Whether a barrier in progress may still extend an interval that began by `max_start_ms`.
  bool has_open_interval(uint64_t max_start_ms) const;

 private:
  struct Interval {
    uint64_t start_ms = 0;
    uint64_t end_ms = 0;

    static auto get_fields(auto& self) { return std::tie(self.start_ms, self.end_ms); }
  };

  std::vector<Interval> read_intervals() const;
  // Needs `mutex_`.
  void store_intervals();

  replication::Replica& replica_;
  const Path path_;
  const uint64_t process_start_ms_;

  mutable std::mutex mutex_;         // Guards the fields up to the task.
  std::vector<Interval> intervals_;  // Oldest first.
  uint64_t last_sample_ms_ = 0;      // Zero until this process has had a quorum.
  uint64_t last_barrier_end_ms_ = 0;
  uint64_t stored_sample_ms_ = 0;

  std::optional<PeriodicTask> sample_task_;
};

}  // namespace weir::server
