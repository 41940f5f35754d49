#include "server/http/admission_queue.h"

#include <algorithm>

#include "platform/memory_limit.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kPollInterval{1};
constexpr std::chrono::seconds kRetryDelay{1};
constexpr std::chrono::seconds kAdvancingPeriod{10};
constexpr std::chrono::seconds kMinStalledReadDuration{1};
// A check visits every waiter, since each has a new position.
constexpr Milliseconds kWaiterCheckInterval{450};

}  // namespace

AdmissionQueue::Entry::~Entry() {
  const std::scoped_lock lock(queue_.mutex_);
  if (state_ == State::admitted) {
    queue_.advancing_end_time_ = get_deadline_after(kAdvancingPeriod);
  } else if (position_ != nullptr) {
    *position_ = 0;
  }
  queue_.waiters_.erase(id_);
  queue_.holders_.erase(id_);
  queue_.scheduler_.remove(id_);
  queue_.admit_waiters();
}

bool AdmissionQueue::Entry::is_queued() const {
  const std::scoped_lock lock(queue_.mutex_);
  return state_ == State::queued;
}

void AdmissionQueue::Entry::wait_for_slot(Deadline deadline,
                                          const std::function<void()>& on_waiting) {
  std::unique_lock lock(queue_.mutex_);
  while (!decided_.wait_until(lock, std::min(deadline, get_deadline_after(kPollInterval)),
                              [&] { return state_ != State::queued; })) {
    if (Clock::now() >= deadline) {
      queue_.decide(*this, State::refused);
    } else if (on_waiting) {
      lock.unlock();
      on_waiting();
      lock.lock();
    }
  }
  if (state_ == State::out_of_memory) {
    throw Error(ErrorCode::overloaded, "the server has been out of memory for {}",
                format_duration(queue_.limits_.max_memory_wait))
        .with_retry_after(kRetryDelay);
  }
  if (state_ == State::refused) {
    throw Error(ErrorCode::overloaded,
                "the server is overloaded: {} {} requests are in progress and {} are queued; "
                "retry after {} s",
                queue_.holders_.size(), queue_.name_, queue_.waiters_.size(), kRetryDelay.count())
        .with_retry_after(kRetryDelay);
  }
}

void AdmissionQueue::Entry::set_decision_callback(std::function<void()> callback) {
  const std::scoped_lock lock(queue_.mutex_);
  on_decision_ = std::move(callback);
  if (state_ != State::queued) {
    on_decision_();
  }
}

void AdmissionQueue::Entry::set_requester(const Requester* requester) {
  const std::scoped_lock lock(queue_.mutex_);
  requester_ = requester;
}

void AdmissionQueue::Entry::set_running(bool is_running) {
  const std::scoped_lock lock(queue_.mutex_);
  queue_.scheduler_.set_running(id_, is_running);
  queue_.admit_waiters();
}

std::unique_ptr<AdmissionQueue::Entry> AdmissionQueue::add_entry(const Requester& requester,
                                                                 const QueuePolicy& policy,
                                                                 const EntryOptions& options) {
  auto entry = std::make_unique<Entry>(*this, policy, options);
  const std::scoped_lock lock(mutex_);
  admit_waiters();
  entry->id_ = ++last_id_;
  entry->requester_ = &requester;
  entry->initial_paused_duration_ = paused_duration_;
  waiters_.emplace(entry->id_, entry.get());
  try {
    const SlotScheduler::Decision decision =
        scheduler_.add(entry->id_, requester.identity,
                       {.start_time = requester.start_time,
                        .has_stated_age = requester.has_stated_age,
                        .is_small_transfer = requester.is_small_transfer,
                        .is_received = requester.is_received(),
                        .holds_thread = options.holds_thread,
                        .can_retry = policy.deadline != Deadline::max(),
                        .has_keepalives = policy.has_keepalives});
    if (decision.is_admitted) {
      decide(*entry, Entry::State::admitted);
    } else if (decision.refused_id) {
      decide(*waiters_.at(*decision.refused_id), Entry::State::refused);
    }
  } catch (const std::bad_alloc&) {
    decide(*entry, Entry::State::refused);
  }
  return entry;
}

void AdmissionQueue::maintain(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  const Clock::duration elapsed = now - std::exchange(maintenance_time_, now);
  paused_duration_ += is_paused_ ? elapsed : Clock::duration();
  if (scheduler_.are_slots_scarce()) {
    handle_stalled_holders();
  }
  admit_waiters();  // Nothing signals the end of a wait for memory.
  if (now >= next_check_time_) {
    next_check_time_ = now + kWaiterCheckInterval;
    check_waiters(now);
  }
}

void AdmissionQueue::set_running_limit(size_t count) {
  const std::scoped_lock lock(mutex_);
  scheduler_.set_running_limit(count);
  admit_waiters();
}

bool AdmissionQueue::is_advancing() const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() < advancing_end_time_;
}

AdmissionStatistics AdmissionQueue::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return {scheduler_.get_running_count(), scheduler_.get_admitted_count(),
          scheduler_.get_queued_count(), refused_count_};
}

void AdmissionQueue::admit_waiters() {
  is_paused_ = pauses_for_memory_ && is_committed_work_waiting();
  scheduler_.set_paused(is_paused_);
  while (const std::optional<SlotScheduler::RequestId> id = scheduler_.admit_next()) {
    decide(*waiters_.at(*id), Entry::State::admitted);
  }
}

void AdmissionQueue::decide(Entry& entry, Entry::State state) {
  if (state == Entry::State::admitted) {
    holders_.insert(waiters_.extract(entry.id_));
  } else {
    waiters_.erase(entry.id_);
    scheduler_.remove(entry.id_);
    ++refused_count_;
  }
  entry.state_ = state;
  if (entry.position_ != nullptr) {
    *entry.position_ = 0;
  }
  entry.decided_.notify_one();
  if (entry.on_decision_) {
    entry.on_decision_();
  }
}

void AdmissionQueue::handle_stalled_holders() {
  std::vector<std::pair<Clock::duration, const Entry*>> stalled_uploads;
  for (const auto& [id, entry] : holders_) {
    const Requester* const requester = entry->requester_;
    if (requester == nullptr) {
      continue;
    }
    if (requester->outage_handler != nullptr &&
        requester->outage_handler->get_read_duration() >= kMinStalledReadDuration) {
      scheduler_.try_park(id);
    } else if (requester->is_upload_stalled()) {
      stalled_uploads.emplace_back(requester->body->get_stall_time(), entry);
    }
  }
  std::ranges::sort(stalled_uploads, std::greater());
  size_t evicted_count = 0;
  for (const auto& [stall_time, entry] : stalled_uploads) {
    if (evicted_count < scheduler_.count_waiters_behind(entry->id_) &&
        entry->requester_->body->try_evict()) {
      ++evicted_count;
    }
  }
}

void AdmissionQueue::check_waiters(Clock::time_point now) {
  std::vector<std::pair<Entry*, Entry::State>> refusals;
  size_t position = 0;
  scheduler_.visit_waiters([&](SlotScheduler::RequestId id) {
    Entry* const entry = waiters_.at(id);
    ++position;
    if (paused_duration_ - entry->initial_paused_duration_ >= limits_.max_memory_wait) {
      refusals.emplace_back(entry, Entry::State::out_of_memory);
    } else if (entry->position_ != nullptr) {
      *entry->position_ = position;
      if (now >= std::max(entry->deadline_, advancing_end_time_)) {
        refusals.emplace_back(entry, Entry::State::refused);
      }
    }
  });
  for (const auto& [entry, state] : refusals) {
    decide(*entry, state);
  }
}

}  // namespace weir::server
