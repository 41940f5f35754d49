#pragma once

#include <span>

#include "replication/state/state.h"
#include "util/clock.h"

namespace weir::replication {

// The cluster's totally ordered log of opaque entries. A voter reaches it through its etcd member,
// an edge through a voter. Implementations are thread-safe. Every call throws unavailable at its
// deadline, upon a stop request, or when there is no connection or no quorum.
class Log {
 public:
  using EntryVisitor = absl::FunctionRef<void(std::span<const Bytes> entries)>;

  virtual ~Log() = default;

  // Returns when `entry` is synced on a majority. After an exception it may still be appended.
  virtual void append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) = 0;

  // Linearizable: the result is not before any entry that a node had published when the call began.
  virtual LogPosition read_head(Deadline deadline, const std::stop_token& stop_token) = 0;
  // The same, for a caller whose read_head() is late. It neither waits for that call nor shares its
  // route. One thread at a time may call it, and only if can_hedge_reads().
  virtual LogPosition read_head_hedged(Deadline deadline, const std::stop_token& stop_token) {
    return read_head(deadline, stop_token);
  }
  virtual bool can_hedge_reads() const { return false; }

  // Passes the committed entries after `position` to `visitor`, in order and with no gap. It may
  // return at any time, and is then called again. Throws expired if `position` has been trimmed,
  // and conflict if the log does not contain `position`: it was rolled back or has forked.
  virtual void follow(const LogPosition& position, EntryVisitor visitor,
                      const std::stop_token& stop_token) = 0;
};

// Whether a log that ends at `head` cannot contain `position`.
inline bool has_diverged(const LogPosition& position, const LogPosition& head) {
  return head.sequence <= position.sequence && head != position;
}

// Throws the conflict error of Log::follow() if has_diverged().
inline void check_not_diverged(const LogPosition& position, const LogPosition& head) {
  if (has_diverged(position, head)) {
    throw Error(ErrorCode::conflict,
                "the log was rolled back or has forked: it does not contain entry {} with checksum "
                "{:016x}, which this node has applied",
                position.sequence, position.entry_checksum);
  }
}

// The timeout of one attempt to append or to read the head. A request that went to a dead leader is
// never answered, so it starts short. It grows only after an election has had time to finish.
class AttemptTimeout {
 public:
  explicit AttemptTimeout(Milliseconds initial_timeout) : initial_timeout_(initial_timeout) {}

  Milliseconds get() const {
    if (timeout_count_ < kShortAttemptCount) {
      return initial_timeout_;
    }
    // The longest timeout alternates with a shorter one, since a lost request waits for all of it.
    return initial_timeout_ * kSlowFactor * (1 + (timeout_count_ - kShortAttemptCount) % 2);
  }
  // Only an attempt that ran into its `deadline` counts. The margin allows for rounded timers.
  void record_failure(Deadline deadline) {
    timeout_count_ += Clock::now() + initial_timeout_ / 10 >= deadline ? 1 : 0;
  }
  void record_success() { timeout_count_ = 0; }

 private:
  static constexpr uint64_t kShortAttemptCount = 5;
  static constexpr int kSlowFactor = 4;

  const Milliseconds initial_timeout_;
  uint64_t timeout_count_ = 0;
};

// The pause after a failed call, which keeps a refused connection from becoming a busy loop.
inline constexpr Milliseconds kRetryDelay{25};

// The body of a thread that the node cannot work without. Any exception from `step`, std::bad_alloc
// included, is logged under `name`, and `step` is called again after a pause.
void repeat_until_stopped(std::string_view name, const std::stop_token& stop_token,
                          absl::FunctionRef<void()> step);

}  // namespace weir::replication
