// Decides when a slow request is duplicated on a second node. It does no I/O.

#pragma once

#include <mutex>
#include <optional>

#include "util/clock.h"

namespace weir::client {

// When the whole cluster is slow, hedges only add load. So a client starts one at most every
// few seconds, unless the last one won. Thread-safe.
class HedgePolicy {
 public:
  // A node sends a keepalive each second, so one that is inactive for this long counts as dead.
  static constexpr Milliseconds kMaxInactivity{2500};

  struct RequestState {
    Clock::time_point start_time;
    Clock::time_point last_progress_time;
    bool is_slice = false;
    bool is_node_busy = false;
    Clock::time_point last_activity_time;  // Keepalives count.
    // The last time at which no idle node took its hedge.
    std::optional<Clock::time_point> refusal_time;
    bool is_first_contact = false;  // No node has answered this client yet.
  };

  // When a request should be hedged: after a silence, or, for a slice, once it has taken several
  // times as long as this client's recent slices. A slice on a busy node is due almost at once.
  // Any other request keeps its position in a busy node's queue for longer, since another
  // connection costs a TLS handshake. After a refusal, a request that still gets keepalives waits
  // a quarter of its age, so a long wait causes few refusals.
  Deadline get_due_time(const RequestState& request) const;

  void record_slice(Clock::duration duration);

  // Returns false if a hedge may not start yet.
  bool try_start_hedge();
  void record_hedge_win();
  // No node took the hedge. That cost little, so the next may start soon.
  void record_hedge_refusal();

 private:
  mutable std::mutex mutex_;
  std::optional<Clock::duration> typical_duration_;  // An exponential moving average.
  Deadline next_hedge_time_;
};

}  // namespace weir::client
