// Records when this voter has had a quorum, on a thread that never waits for the object store.
// Times are Unix times in seconds, since a monotonic clock omits a suspension of the machine.

#pragma once

#include <mutex>

#include "replication/replica.h"
#include "util/threads.h"

namespace weir::server {

// Thread-safe.
class QuorumTracker {
 public:
  // `replica` must outlive the tracker.
  explicit QuorumTracker(replication::Replica& replica);
  QuorumTracker(QuorumTracker&&) = delete;
  ~QuorumTracker();

  // A listing of the tokens that began at `unix_time` has shown no replacement.
  void record_listing(int64_t unix_time);
  // A listing has shown one. Discards the stored time, which a restart would take for evidence.
  void record_replacement();

  // Whether the quorum has lasted since record_listing(), or since before `unix_time`.
  bool has_continuous_quorum(int64_t unix_time);
  // Whether this process or the previous one had a quorum after `unix_time`, which had lasted since
  // record_listing().
  bool had_quorum_after(int64_t unix_time);

 private:
  // These need `mutex_`.
  void sample_quorum();
  bool has_quorum_since_listing() const;
  void store_time(int64_t min_interval_seconds);

  replication::Replica& replica_;
  const Path path_;
  const int64_t previous_process_time_;

  std::mutex mutex_;               // Guards the times below. Each is zero if there is none.
  int64_t first_quorum_time_ = 0;  // Since the latest interruption.
  int64_t last_quorum_time_ = 0;
  int64_t listing_time_ = 0;
  int64_t evidence_time_ = 0;  // The latest sample with has_quorum_since_listing().
  int64_t stored_time_ = 0;

  std::optional<PeriodicTask> sample_task_;
};

}  // namespace weir::server
