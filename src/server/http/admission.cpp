#include "server/http/admission.h"

#include <condition_variable>
#include <list>
#include <mutex>

#include "util/error.h"

namespace weir::server {
namespace {

constexpr auto kKeepaliveInterval = std::chrono::seconds(1);
constexpr auto kRetryDelay = std::chrono::seconds(1);
// One client alone may have this many requests in flight.
constexpr size_t kMinBusyRequestCount = 16;

}  // namespace

// The slots and the queue of one cost class.
class AdmissionController::Lane {
 public:
  Lane(CostClass cost_class, const AdmissionLimits& limits)
      : cost_class_(cost_class), limits_(limits) {}

  void acquire(const QueuePolicy& policy) {
    std::unique_lock lock(mutex_);
    if (has_free_slot()) {
      occupy_slot();
      return;
    }
    if (queue_.size() >= limits_.max_queued_count) {
      refuse();
    }
    Waiter waiter;
    const auto position = queue_.insert(queue_.end(), &waiter);
    try {
      wait_for_slot(waiter, policy, lock);
    } catch (...) {
      if (!lock.owns_lock()) {
        lock.lock();
      }
      if (waiter.is_admitted) {
        vacate_slot();
      } else {
        queue_.erase(position);
      }
      throw;
    }
  }

  void release() {
    const std::scoped_lock lock(mutex_);
    vacate_slot();
  }

  void suspend() {
    const std::scoped_lock lock(mutex_);
    --statistics_.running_count;
    admit_waiters();
  }

  // An admitted request never waits again, so running_count can pass its limit for a while.
  void resume() {
    const std::scoped_lock lock(mutex_);
    ++statistics_.running_count;
  }

  bool is_busy() const {
    const std::scoped_lock lock(mutex_);
    return statistics_.admitted_count + queue_.size() >=
           std::max(kMinBusyRequestCount, limits_.max_running_count);
  }

  AdmissionStatistics get_statistics() const {
    const std::scoped_lock lock(mutex_);
    AdmissionStatistics statistics = statistics_;
    statistics.queued_count = queue_.size();
    return statistics;
  }

 private:
  struct Waiter {
    std::condition_variable admitted;
    bool is_admitted = false;
  };

  void wait_for_slot(Waiter& waiter, const QueuePolicy& policy,
                     std::unique_lock<std::mutex>& lock) {
    while (!waiter.admitted.wait_until(
        lock, std::min(policy.deadline, get_deadline_after(kKeepaliveInterval)),
        [&] { return waiter.is_admitted; })) {
      if (Clock::now() >= policy.deadline) {
        refuse();
      }
      if (policy.on_waiting) {
        lock.unlock();
        policy.on_waiting();
        lock.lock();
      }
    }
  }

  bool has_free_slot() const {
    return statistics_.running_count < limits_.max_running_count &&
           statistics_.admitted_count < limits_.max_admitted_count;
  }

  void occupy_slot() {
    ++statistics_.running_count;
    ++statistics_.admitted_count;
  }

  void vacate_slot() {
    --statistics_.running_count;
    --statistics_.admitted_count;
    admit_waiters();
  }

  void admit_waiters() {
    while (!queue_.empty() && has_free_slot()) {
      occupy_slot();
      queue_.front()->is_admitted = true;
      queue_.front()->admitted.notify_one();
      queue_.pop_front();
    }
  }

  [[noreturn]] void refuse() {
    ++statistics_.refused_count;
    throw Error(ErrorCode::overloaded,
                "the server is overloaded: {} {} requests are in progress and {} are queued; "
                "retry later",
                statistics_.admitted_count, to_string(cost_class_), queue_.size())
        .with_retry_after(kRetryDelay);
  }

  const CostClass cost_class_;
  const AdmissionLimits limits_;
  mutable std::mutex mutex_;
  std::list<Waiter*> queue_;  // Empty whenever a slot is free, so no request overtakes another.
  AdmissionStatistics statistics_;
};

std::string_view to_string(CostClass cost_class) {
  constexpr std::array<std::string_view, kCostClassCount> kNames = {"small", "push", "bulk"};
  return kNames.at(static_cast<size_t>(cost_class));
}

// The admitted and queued counts add up to less than the HTTP server's thread limit, so a full
// class cannot take the threads of another.
AdmissionOptions AdmissionOptions::make_default(size_t core_count) {
  return {{{
      // Small requests and pushes mostly wait for the log, so many of them run at once.
      {.max_running_count = 512, .max_admitted_count = 1024, .max_queued_count = 1024},
      {.max_running_count = 256, .max_admitted_count = 256, .max_queued_count = 1024},
      {.max_running_count = 2 * core_count, .max_admitted_count = 1024, .max_queued_count = 3072},
  }}};
}

AdmissionController::Ticket::~Ticket() {
  lane_.release();
}

void AdmissionController::Ticket::handle_block() {
  lane_.suspend();
}

void AdmissionController::Ticket::handle_unblock() {
  lane_.resume();
}

AdmissionController::AdmissionController(const AdmissionOptions& options) {
  for (size_t index = 0; index < kCostClassCount; ++index) {
    lanes_[index] = std::make_unique<Lane>(static_cast<CostClass>(index), options.limits[index]);
  }
}

AdmissionController::~AdmissionController() = default;

AdmissionController::Ticket AdmissionController::admit(CostClass cost_class,
                                                       const QueuePolicy& policy) {
  Lane& lane = *lanes_[static_cast<size_t>(cost_class)];
  lane.acquire(policy);
  return Ticket(lane);
}

bool AdmissionController::is_busy() const {
  return lanes_[static_cast<size_t>(CostClass::bulk)]->is_busy();
}

AdmissionStatistics AdmissionController::get_statistics(CostClass cost_class) const {
  return lanes_[static_cast<size_t>(cost_class)]->get_statistics();
}

}  // namespace weir::server
