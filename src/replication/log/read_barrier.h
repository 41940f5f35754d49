#pragma once

#include <thread>

#include "replication/log/applied_state.h"
#include "replication/log/log.h"
#include "replication/log/outage_tracker.h"
#include "replication/log/recent_latency.h"

namespace weir::replication {

// Linearizable reads at one round trip for any number of callers. One thread reads the head of the
// log in rounds, and a caller uses the first round that starts after its call. Thread-safe.
//
// Those rounds have short timeouts, since a failover loses requests. A slow disk needs a long one,
// and nothing shows which of the two delays a round. So while rounds are late, a second thread runs
// *hedged* rounds with a long timeout, and a success of either kind counts.
class ReadBarrier {
 public:
  // `log` and `applied_state` must outlive the barrier.
  ReadBarrier(Log& log, const AppliedState& applied_state, Milliseconds attempt_timeout);

  // Throws unavailable at `deadline` and after stop(). While rounds succeed slowly, a `deadline`
  // that is a second or more away is extended to leave time for them. Once every round has failed
  // for long, it is shortened instead (OutageTracker::limit_deadline()).
  StatePtr read_current_state(Deadline deadline);

  // The first half of read_current_state(): returns the sequence that it would wait for.
  Sequence wait_for_head(Deadline deadline);

  // When read_current_state() last returned.
  Clock::time_point get_last_success_time() const { return last_success_time_; }

  void stop();

 private:
  std::optional<Sequence> try_wait_for_head(Deadline deadline);
  void run(const std::stop_token& stop_token);
  void run_hedged(const std::stop_token& stop_token);
  bool is_round_needed() const;  // Requires `mutex_`.
  // Returns false after a failure.
  bool run_round(uint64_t round, absl::FunctionRef<LogPosition()> read_head);

  Log& log_;
  const AppliedState& applied_state_;
  AttemptTimeout attempt_timeout_;  // Used by `thread_` only.
  const Milliseconds hedge_delay_;
  RecentLatency round_latency_;
  OutageTracker failed_rounds_;
  std::atomic<Clock::time_point> last_success_time_;

  std::mutex mutex_;
  std::condition_variable_any round_requested_;
  std::condition_variable_any round_completed_;
  size_t waiter_count_ = 0;
  uint64_t requested_round_ = 0;
  uint64_t started_round_ = 0;
  uint64_t completed_round_ = 0;  // The newest round that succeeded.
  Sequence head_sequence_ = 0;    // Read by `completed_round_`.
  std::string last_error_;        // Empty if the newest round succeeded.
  // From when a round is hedged. Only a success of `thread_` resets it.
  Clock::time_point hedge_time_ = Clock::time_point::max();

  std::jthread thread_;
  std::jthread hedge_thread_;
};

}  // namespace weir::replication
