#include "replication/log/read_barrier.h"

#include "replication/log/barrier_count.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kHeadRereadInterval{1};
// A caller with a shorter timeout has other work to do if the barrier is slow.
constexpr Milliseconds kMinExtendedTimeout{900};
// Less than the stall timeout of a call between nodes.
constexpr std::chrono::seconds kHedgedRoundTimeout{7};

}  // namespace

ReadBarrier::ReadBarrier(Log& log, const AppliedState& applied_state, Milliseconds attempt_timeout)
    : log_(log),
      applied_state_(applied_state),
      attempt_timeout_(attempt_timeout),
      hedge_delay_(attempt_timeout),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }),
      hedge_thread_([this](const std::stop_token& stop_token) { run_hedged(stop_token); }) {}

void ReadBarrier::stop() {
  thread_.request_stop();
  hedge_thread_.request_stop();
}

StatePtr ReadBarrier::read_current_state(Deadline deadline) {
  ++thread_barrier_count;
  if (deadline > get_deadline_after(kMinExtendedTimeout)) {
    // The caller waits for the round in progress, and then for its own.
    deadline = round_latency_.extend_deadline(deadline, /*call_count=*/2);
  }
  Sequence head_sequence = wait_for_head(failed_rounds_.limit_deadline(Clock::now(), deadline));
  const auto get_step_deadline = [&] {
    return std::min(deadline, get_deadline_after(kHeadRereadInterval));
  };
  StatePtr state = applied_state_.wait_for(head_sequence, get_step_deadline());
  // A diverged member can report a head that the log never reaches. Any later round is as valid.
  while (state->get_position().sequence < head_sequence && Clock::now() < deadline &&
         !applied_state_.is_closed()) {
    const Deadline step_deadline = get_step_deadline();
    head_sequence =
        std::min(head_sequence, try_wait_for_head(step_deadline).value_or(head_sequence));
    state = applied_state_.wait_for(head_sequence, step_deadline);
  }
  const Sequence applied_sequence = state->get_position().sequence;
  if (applied_sequence < head_sequence) {
    throw Error(ErrorCode::unavailable,
                "this node has applied log entry {} of {} and is catching up", applied_sequence,
                head_sequence);
  }
  last_success_time_ = Clock::now();
  return state;
}

Sequence ReadBarrier::wait_for_head(Deadline deadline) {
  if (const std::optional<Sequence> head_sequence = try_wait_for_head(deadline)) {
    return *head_sequence;
  }
  const std::scoped_lock lock(mutex_);
  throw Error(ErrorCode::unavailable, "this node cannot confirm its state with a quorum: {}",
              last_error_.empty() ? "no answer in time" : last_error_);
}

std::optional<Sequence> ReadBarrier::try_wait_for_head(Deadline deadline) {
  std::unique_lock lock(mutex_);
  const uint64_t round = started_round_ + 1;
  requested_round_ = round;
  ++waiter_count_;
  round_requested_.notify_one();
  const bool is_completed = round_completed_.wait_until(lock, thread_.get_stop_token(), deadline,
                                                        [&] { return completed_round_ >= round; });
  --waiter_count_;
  return is_completed ? std::optional(head_sequence_) : std::nullopt;
}

bool ReadBarrier::is_round_needed() const {
  return waiter_count_ > 0 && requested_round_ > completed_round_;
}

void ReadBarrier::run(const std::stop_token& stop_token) {
  repeat_until_stopped("read barrier", stop_token, [&] {
    std::unique_lock lock(mutex_);
    if (!round_requested_.wait(lock, stop_token, [&] { return is_round_needed(); })) {
      return;
    }
    const uint64_t round = ++started_round_;
    hedge_time_ = std::min(hedge_time_, get_deadline_after(hedge_delay_));
    lock.unlock();
    const Deadline deadline =
        round_latency_.extend_deadline(get_deadline_after(attempt_timeout_.get()));
    if (run_round(round, [&] { return log_.read_head(deadline, stop_token); })) {
      attempt_timeout_.record_success();
      lock.lock();
      hedge_time_ = Clock::time_point::max();
    } else {
      attempt_timeout_.record_failure(deadline);
      sleep_unless_stopped(stop_token, kRetryDelay);
    }
  });
}

// It polls, so that a round that is on time wakes no second thread.
void ReadBarrier::run_hedged(const std::stop_token& stop_token) {
  if (!log_.can_hedge_reads()) {
    return;
  }
  repeat_until_stopped("hedged read barrier", stop_token, [&] {
    std::unique_lock lock(mutex_);
    if (!is_round_needed() || Clock::now() < hedge_time_) {
      lock.unlock();
      sleep_unless_stopped(stop_token, hedge_delay_ / 3);
      return;
    }
    const uint64_t round = ++started_round_;
    lock.unlock();
    const Deadline deadline = get_deadline_after(kHedgedRoundTimeout);
    if (!run_round(round, [&] { return log_.read_head_hedged(deadline, stop_token); })) {
      sleep_unless_stopped(stop_token, hedge_delay_);
    }
  });
}

bool ReadBarrier::run_round(uint64_t round, absl::FunctionRef<LogPosition()> read_head) {
  const LogPosition applied_position = applied_state_.get()->get_position();
  const Clock::time_point start_time = Clock::now();
  try {
    const LogPosition head = read_head();
    check_not_diverged(applied_position, head);
    std::unique_lock lock(mutex_);
    // Otherwise a round that began later has answered every caller of this one.
    if (round > completed_round_) {
      round_latency_.record_success(start_time);
      completed_round_ = round;
      head_sequence_ = head.sequence;
      last_error_.clear();
      failed_rounds_.record_success();
    }
    lock.unlock();
    round_completed_.notify_all();
    return true;
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex_);
    if (round > completed_round_) {
      last_error_ = error.what();
      failed_rounds_.record_failure(Clock::now());
    }
    return false;
  }
}

}  // namespace weir::replication
