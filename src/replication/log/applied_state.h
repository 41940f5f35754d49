#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>

#include "replication/state/state.h"
#include "util/clock.h"

namespace weir::replication {

// The newest state of this node, and the entries that led to it most recently.
// One thread calls apply() and install(); the other methods are thread-safe.
class AppliedState {
 public:
  // Keeps up to `max_entry_count` entries for get_entries_after().
  AppliedState(State initial_state, size_t max_entry_count);

  // Applies the entries that follow the current position and publishes the result. If one cannot
  // be applied it throws, and publishes nothing.
  void apply(std::span<const Bytes> entries);
  void install(State snapshot);

  StatePtr get() const;

  // Returns the state once its sequence is at least `sequence`. At `deadline`, upon a stop request
  // or after close() it returns the state as it is.
  StatePtr wait_for(Sequence sequence, Deadline deadline,
                    const std::stop_token& stop_token = {}) const;

  // Returns a few megabytes at most. Throws expired if `position` is older than the kept entries,
  // and conflict if it is not a position of this state's log.
  std::vector<Bytes> get_entries_after(const LogPosition& position) const;

  void close();
  bool is_closed() const;

 private:
  void evict_entries();

  const size_t max_entry_count_;

  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  StatePtr state_;
  LogPosition position_;       // Of `state_`.
  std::deque<Bytes> entries_;  // Those after `base_position_`, up to `position_`.
  LogPosition base_position_;
  uint64_t entry_bytes_ = 0;
  bool is_closed_ = false;
};

}  // namespace weir::replication
