#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>

#include "replication/state/state.h"
#include "util/clock.h"

namespace weir::replication {

// The checksums of consecutive log entries.
struct EntryChecksums {
  Sequence last_sequence = 0;
  std::vector<uint64_t> checksums;  // Oldest first.

  static auto get_fields(auto& self) { return std::tie(self.last_sequence, self.checksums); }
};

struct StagedState {
  StatePtr state;
  EntryChecksums entries;  // From the last published entry on, as far as they are kept.
};

// An AppliedState at one moment.
struct AppliedView {
  StatePtr published;
  StatePtr staged;
  // While it stays the same, no staged entry is discarded.
  uint64_t discard_count = 0;
};

// The newest state of this node, and the entries that led to it most recently. An entry is first
// staged, which readers of the state do not see, and then published.
// One thread calls stage(), discard_staged() and install(); the other methods are thread-safe.
class AppliedState {
 public:
  // Keeps up to `max_entry_count` published entries for get_entries_after().
  AppliedState(State initial_state, size_t max_entry_count);

  // Applies the entries that follow the staged position, and returns the result. If it throws,
  // nothing has changed.
  StatePtr stage(std::span<const Bytes> entries);
  // `state` is a result of stage(). Does nothing if it has been discarded or superseded.
  void publish(StatePtr state);
  // Makes the published state the staged one.
  void discard_staged();
  void install(State snapshot);

  // The published state.
  StatePtr get() const;
  StatePtr get_staged() const;
  AppliedView get_view() const;

  // Waits until the staged state is ahead of the published one. Empty upon a stop request.
  std::optional<StagedState> wait_for_staged_state(const std::stop_token& stop_token) const;

  // Returns once the same `entries` are staged or published here. It compares the last, and all
  // others whose checksums are kept. Throws conflict if one differs, expired if the last is not
  // kept, and unavailable at `deadline`, upon a stop request or after close().
  void wait_for_same_entries(const EntryChecksums& entries, Deadline deadline,
                             const std::stop_token& stop_token) const;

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
  // These require `mutex_`.
  void evict_entries();
  // Empty unless `sequence` is staged or published, and its checksum is kept.
  std::optional<uint64_t> find_checksum(Sequence sequence) const;

  const size_t max_entry_count_;

  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  mutable std::condition_variable_any staged_;
  StatePtr state_;
  LogPosition position_;  // Of `state_`.
  StatePtr staged_state_;
  LogPosition staged_position_;
  std::deque<uint64_t> checksums_;  // Of the entries up to `staged_position_`. Never empty.
  std::deque<Bytes> entries_;       // Those after `base_position_`, up to `staged_position_`.
  LogPosition base_position_;
  uint64_t entry_bytes_ = 0;
  uint64_t discard_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace weir::replication
