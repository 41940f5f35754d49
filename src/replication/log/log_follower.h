#pragma once

#include <functional>
#include <thread>

#include "replication/log/applied_state.h"
#include "replication/log/log.h"

namespace weir::replication {

// A thread that applies the log to an AppliedState. It stops applying, and says why, if the log has
// diverged from the state or cannot be read, and resumes by itself when that is no longer so.
class LogFollower {
 public:
  struct Callbacks {
    // Called with each staged state. It publishes that, unless another thread does.
    std::function<void(StatePtr)> offer_state;
    // Returns a recent state from a peer. Called when the next entry is trimmed or damaged.
    std::function<State(const std::stop_token&)> fetch_snapshot;
    // Returns the state of a later history, if a peer has one. Called when the log has diverged.
    std::function<std::optional<State>(const std::stop_token&)> fetch_later_history =
        [](const std::stop_token&) { return std::nullopt; };
    // Whether a snapshot with the same history id may come from disk images that were restored with
    // no recovery. It then counts as one of another history.
    std::function<bool(const State&)> may_have_rolled_back = [](const State&) { return false; };
    // Called with a snapshot of another history, which the AppliedState must never hold. If it
    // returns, the follower stops.
    std::function<void(const State&)> leave_history;
    // Called when an entry fails its checksum, and at the first divergence.
    std::function<void()> report_corruption;
  };

  // `log` and `applied_state` must outlive the follower.
  LogFollower(Log& log, AppliedState& applied_state, Callbacks callbacks);

  // Thread-safe. Empty unless a divergence or an unreadable entry blocks progress.
  std::string get_problem() const;

 private:
  void run(const std::stop_token& stop_token);
  void follow_or_install_snapshot(const std::stop_token& stop_token);
  void install_snapshot(const std::stop_token& stop_token);
  // Returns false if no peer has a later history.
  bool try_leave_for_later_history(const std::stop_token& stop_token);
  void set_problem(const std::string& problem);

  Log& log_;
  AppliedState& applied_state_;
  const Callbacks callbacks_;
  // Used by `thread_` only.
  bool has_diverged_ = false;
  std::stop_source stop_source_;  // Also stopped after Callbacks::leave_history().

  mutable std::mutex mutex_;
  std::string problem_;
  std::jthread thread_;
};

}  // namespace weir::replication
