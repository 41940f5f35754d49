#include "replication/log/read_barrier.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kHeadRereadInterval{1};
// A caller with a shorter timeout has other work to do if the barrier is slow.
constexpr Milliseconds kMinExtendedTimeout{900};

}  // namespace

ReadBarrier::ReadBarrier(Log& log, const AppliedState& applied_state, Milliseconds attempt_timeout)
    : log_(log),
      applied_state_(applied_state),
      attempt_timeout_(attempt_timeout),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

StatePtr ReadBarrier::read_current_state(Deadline deadline) {
  if (deadline > get_deadline_after(kMinExtendedTimeout)) {
    // The caller waits for the round in progress, and then for its own.
    deadline = round_latency_.extend_deadline(deadline, /*call_count=*/2);
  }
  Sequence head_sequence = wait_for_head(deadline);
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

void ReadBarrier::run(const std::stop_token& stop_token) {
  const auto is_round_needed = [&] {
    return waiter_count_ > 0 && requested_round_ > completed_round_;
  };
  repeat_until_stopped("read barrier", stop_token, [&] {
    std::unique_lock lock(mutex_);
    if (!round_requested_.wait(lock, stop_token, is_round_needed)) {
      return;
    }
    const uint64_t round = ++started_round_;
    lock.unlock();
    if (run_round(round, stop_token)) {
      attempt_timeout_.record_success();
      round_completed_.notify_all();
    } else {
      sleep_unless_stopped(stop_token, kRetryDelay);
    }
  });
}

bool ReadBarrier::run_round(uint64_t round, const std::stop_token& stop_token) {
  const LogPosition applied_position = applied_state_.get()->get_position();
  const Clock::time_point start_time = Clock::now();
  const Deadline deadline = round_latency_.extend_deadline(start_time + attempt_timeout_.get());
  try {
    const LogPosition head = log_.read_head(deadline, stop_token);
    check_not_diverged(applied_position, head);
    round_latency_.record_success(start_time);
    const std::scoped_lock lock(mutex_);
    completed_round_ = round;
    head_sequence_ = head.sequence;
    last_error_.clear();
    return true;
  } catch (const Error& error) {
    attempt_timeout_.record_failure(deadline);
    const std::scoped_lock lock(mutex_);
    last_error_ = error.what();
    return false;
  }
}

}  // namespace weir::replication
