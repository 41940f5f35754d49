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
// A search visits every holder, so the waiters share one in each such interval.
constexpr Milliseconds kParkingInterval{100};

}  // namespace

AdmissionQueue::Slot AdmissionQueue::acquire(const Requester& requester,
                                             const QueuePolicy& policy) {
  std::unique_lock lock(mutex_);
  park_stalled_readers();
  Usage& usage = usage_by_identity_[requester.identity];
  if (has_free_slot() && !is_at_share(usage)) {
    return occupy_slot(requester, usage);
  }
  Waiter waiter{requester, usage, policy.has_keepalives, policy.deadline != Deadline::max()};
  const auto displaced = waiters_.size() < limits_.max_queued_count
                             ? std::nullopt
                             : std::optional(find_displaced_waiter(requester, usage));
  const bool is_retained = displaced && displaced != waiters_.end() &&
                           (**displaced)->has_keepalives && (**displaced)->is_received;
  if (displaced == waiters_.end() || (is_retained && !has_overflow_capacity())) {
    erase_if_unused(requester.identity);
    refuse();
  }
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  ++usage.queued_count;
  if (displaced && !is_retained) {
    dequeue(*displaced);
  }
  try {
    wait_for_decision(waiter, policy, lock);
  } catch (...) {
    if (!lock.owns_lock()) {
      lock.lock();
    }
    if (waiter.slot) {
      free_slot(*waiter.slot);
    } else if (waiter.is_queued) {
      dequeue(position);
    }
    throw;
  }
  if (!waiter.slot) {
    refuse();
  }
  return *waiter.slot;
}

void AdmissionQueue::release(Slot slot) {
  const std::scoped_lock lock(mutex_);
  advancing_end_time_ = get_deadline_after(kAdvancingPeriod);
  free_slot(slot);
}

bool AdmissionQueue::is_advancing() const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() < advancing_end_time_;
}

void AdmissionQueue::suspend() {
  const std::scoped_lock lock(mutex_);
  --running_count_;
  admit_waiters();
}

void AdmissionQueue::resume() {
  const std::scoped_lock lock(mutex_);
  ++running_count_;
}

AdmissionStatistics AdmissionQueue::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return {running_count_, holders_.size() + parked_.size(), waiters_.size(), refused_count_};
}

void AdmissionQueue::wait_for_decision(Waiter& waiter, const QueuePolicy& policy,
                                       std::unique_lock<std::mutex>& lock) {
  Milliseconds paused_duration{0};
  while (waiter.is_queued) {
    if (is_at_share(waiter.usage)) {
      evict_stalled_upload(holders_, &waiter.requester.identity);
    } else if (holders_.size() >= limits_.max_admitted_count) {
      evict_stalled_upload(holders_, nullptr);
    }
    if (waiter.decided.wait_until(lock,
                                  std::min(policy.deadline, get_deadline_after(kPollInterval)),
                                  [&] { return !waiter.is_queued; })) {
      return;
    }
    if (Clock::now() >= policy.deadline) {
      refuse();
    }
    if (is_paused()) {
      paused_duration += kPollInterval;
    }
    if (paused_duration >= limits_.max_memory_wait) {
      ++refused_count_;
      throw Error(ErrorCode::overloaded, "the server has been out of memory for {}",
                  format_duration(paused_duration))
          .with_retry_after(kRetryDelay);
    }
    park_stalled_readers();
    admit_waiters();  // Nothing signals the end of a wait for memory.
    if (policy.on_waiting) {
      lock.unlock();
      policy.on_waiting();
      lock.lock();
    }
  }
}

void AdmissionQueue::park_stalled_readers() {
  const Clock::time_point now = Clock::now();
  if (now < next_parking_time_ ||
      holders_.size() < get_identity_share(limits_.max_admitted_count)) {
    return;
  }
  next_parking_time_ = now + kParkingInterval;
  for (auto next = holders_.begin();
       next != holders_.end() && parked_.size() < limits_.max_admitted_count;) {
    const auto slot = next++;
    const OutageHandler* const handler = (*slot)->outage_handler;
    if (handler != nullptr && handler->get_read_duration() >= kMinStalledReadDuration) {
      parked_.splice(parked_.end(), holders_, slot);
      parked_slots_.insert(&*slot);
      remove_from_usage(**slot);
    }
  }
  admit_waiters();
}

bool AdmissionQueue::is_paused() const {
  return pauses_for_memory_ && is_committed_work_waiting();
}

bool AdmissionQueue::has_free_slot() const {
  return running_count_ < limits_.max_running_count &&
         holders_.size() < limits_.max_admitted_count && !is_paused();
}

bool AdmissionQueue::is_at_share(const Usage& usage) const {
  return usage.admitted_count >= get_identity_share(limits_.max_admitted_count);
}

AdmissionQueue::Slot AdmissionQueue::occupy_slot(const Requester& requester, Usage& usage) {
  const auto slot = holders_.insert(holders_.end(), &requester);
  ++running_count_;
  ++usage.admitted_count;
  return slot;
}

void AdmissionQueue::free_slot(Slot slot) {
  if (parked_slots_.erase(&*slot) > 0) {
    parked_.erase(slot);
  } else {
    remove_from_usage(**slot);
    holders_.erase(slot);
  }
  --running_count_;
  admit_waiters();
}

void AdmissionQueue::remove_from_usage(const Requester& requester) {
  --usage_by_identity_[requester.identity].admitted_count;
  erase_if_unused(requester.identity);
}

void AdmissionQueue::admit_waiters() {
  while (!waiters_.empty() && has_free_slot()) {
    // A request that has arrived whole cannot stall, so it goes ahead of uploads.
    const auto position = std::ranges::min_element(waiters_, {}, [](const Waiter* waiter) {
      return std::tuple(waiter->usage.admitted_count, !waiter->is_received,
                        waiter->requester.start_time);
    });
    Waiter& waiter = **position;
    if (is_at_share(waiter.usage)) {
      return;
    }
    waiter.slot = occupy_slot(waiter.requester, waiter.usage);
    dequeue(position);
  }
}

AdmissionQueue::WaiterList::iterator AdmissionQueue::find_displaced_waiter(
    const Requester& requester, const Usage& usage) {
  const auto get_rank = [](const Waiter* waiter) {
    return std::pair(waiter->usage.queued_count, !waiter->is_received);
  };
  // Of equal candidates, the newest has lost the least time.
  const auto candidate = std::max_element(
      waiters_.rbegin(), waiters_.rend(),
      [&](const Waiter* left, const Waiter* right) { return get_rank(left) < get_rank(right); });
  if (candidate == waiters_.rend()) {
    return waiters_.end();
  }
  const bool gives_way = (*candidate)->usage.queued_count > usage.queued_count + 1 ||
                         (requester.is_received() && !(*candidate)->is_received);
  return gives_way ? std::prev(candidate.base()) : find_younger_waiter(requester, usage);
}

AdmissionQueue::WaiterList::iterator AdmissionQueue::find_younger_waiter(const Requester& requester,
                                                                         const Usage& usage) {
  auto youngest = waiters_.end();
  if (!requester.was_refused || !requester.is_received()) {
    return youngest;
  }
  Clock::time_point max_start_time = requester.start_time;
  for (auto position = waiters_.begin(); position != waiters_.end(); ++position) {
    const Waiter& waiter = **position;
    if (waiter.can_retry && !waiter.has_keepalives &&
        waiter.usage.queued_count >= usage.queued_count &&
        waiter.requester.start_time > max_start_time) {
      max_start_time = waiter.requester.start_time;
      youngest = position;
    }
  }
  return youngest;
}

bool AdmissionQueue::has_overflow_capacity() const {
  return waiters_.size() <
         limits_.max_queued_count + std::max<size_t>(1, limits_.max_queued_count / 4);
}

void AdmissionQueue::dequeue(WaiterList::iterator position) {
  Waiter& waiter = **position;
  waiters_.erase(position);
  waiter.is_queued = false;
  --waiter.usage.queued_count;
  erase_if_unused(waiter.requester.identity);
  waiter.decided.notify_one();
}

void AdmissionQueue::erase_if_unused(const std::string& identity) {
  const auto entry = usage_by_identity_.find(identity);
  if (entry->second.admitted_count + entry->second.queued_count == 0) {
    usage_by_identity_.erase(entry);
  }
}

void AdmissionQueue::refuse() {
  ++refused_count_;
  throw Error(ErrorCode::overloaded,
              "the server is overloaded: {} {} requests are in progress and {} are queued; "
              "retry after {} s",
              holders_.size(), name_, waiters_.size(), kRetryDelay.count())
      .with_retry_after(kRetryDelay);
}

}  // namespace weir::server
