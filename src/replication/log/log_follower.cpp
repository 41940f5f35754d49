#include "replication/log/log_follower.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "replication/model/history.h"

namespace weir::replication {
namespace {

constexpr Milliseconds kProblemRetryDelay{500};

}  // namespace

LogFollower::LogFollower(Log& log, AppliedState& applied_state, Callbacks callbacks)
    : log_(log),
      applied_state_(applied_state),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

std::string LogFollower::get_problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

void LogFollower::run(const std::stop_token& stop_token) {
  const std::stop_callback forward_stop(stop_token, [&] { stop_source_.request_stop(); });
  repeat_until_stopped("log follower", stop_source_.get_token(), [&] {
    try {
      follow_or_install_snapshot(stop_token);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::unavailable) {
        sleep_unless_stopped(stop_token, kRetryDelay);
        return;
      }
      if (try_leave_for_later_history(stop_token)) {
        return;
      }
      // Damage to the local log can look like a divergence, so the first divergence is reported as
      // corruption, which replaces the local copy.
      if (error.get_code() == ErrorCode::conflict && !std::exchange(has_diverged_, true)) {
        callbacks_.report_corruption();
      }
      set_problem(error.what());
      sleep_unless_stopped(stop_token, kProblemRetryDelay);
    }
  });
}

void LogFollower::follow_or_install_snapshot(const std::stop_token& stop_token) {
  const auto stage_entries = [&](std::span<const Bytes> entries) {
    callbacks_.offer_state(applied_state_.stage(entries));
    set_problem("");
  };
  // The staged entries may be from a member that has since been replaced.
  applied_state_.discard_staged();
  try {
    log_.follow(applied_state_.get()->get_position(), stage_entries, stop_token);
    return;
  } catch (const Error& error) {
    // A new member gets a copy of the leader's database, which may have the same damage. So the
    // state must also get past the entry.
    if (error.get_code() == ErrorCode::corruption) {
      callbacks_.report_corruption();
      set_problem(error.what());
      sleep_unless_stopped(stop_token, kProblemRetryDelay);
    } else if (error.get_code() != ErrorCode::expired) {
      throw;
    }
  }
  install_snapshot(stop_token);
}

void LogFollower::install_snapshot(const std::stop_token& stop_token) {
  State snapshot = callbacks_.fetch_snapshot(stop_token);
  const LogPosition position = applied_state_.get()->get_position();
  // That says nothing about this node's own log, so it is not reported as a divergence.
  if (snapshot.get_position().sequence <= position.sequence) {
    throw Error(ErrorCode::expired,
                "the state snapshot of a peer ends at entry {}, but this node has applied entry {}",
                snapshot.get_position().sequence, position.sequence);
  }
  const bool has_other_id = get_history_id(snapshot) != get_history_id(*applied_state_.get());
  // Nothing has been derived from the empty state.
  if (position.sequence > 0 && (has_other_id || callbacks_.may_have_rolled_back(snapshot))) {
    callbacks_.leave_history(snapshot);
    stop_source_.request_stop();
    return;
  }
  spdlog::info("installing a state snapshot: from log entry {} to {}", position.sequence,
               snapshot.get_position().sequence);
  applied_state_.install(std::move(snapshot));
  set_problem("");
}

// Two recoveries from one disk use the same sequence numbers, so the log of the later one looks
// like a fork, or its snapshot like an old one.
bool LogFollower::try_leave_for_later_history(const std::stop_token& stop_token) {
  if (applied_state_.get()->get_position().sequence == 0) {
    return false;
  }
  const std::optional<State> snapshot = callbacks_.fetch_later_history(stop_token);
  if (snapshot) {
    callbacks_.leave_history(*snapshot);
    stop_source_.request_stop();
  }
  return snapshot.has_value();
}

void LogFollower::set_problem(const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  if (!problem.empty() && problem != problem_) {
    spdlog::error("cannot follow the log: {}", problem);
  }
  problem_ = problem;
}

}  // namespace weir::replication
