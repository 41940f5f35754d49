#include "server/http/request_memory.h"

#include <absl/cleanup/cleanup.h>

#include "util/blocking.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxSmallReservationBytes = 8 * kMebibyte;
constexpr size_t kMaxWaiterCount = 512;
constexpr Milliseconds kPollInterval{500};
// Stock Git cannot retry, so this is long.
constexpr std::chrono::minutes kWaitTimeout{2};

}  // namespace

RequestMemory::Reservation::~Reservation() {
  if (size_bytes_ == 0) {
    return;
  }
  const std::scoped_lock lock(memory_.mutex_);
  Usage usage = memory_.get_usage(requester_.identity);
  usage.reserved_bytes -= size_bytes_;
  memory_.set_usage(requester_.identity, usage);
  memory_.holders_.erase(position_);
  if (memory_.over_budget_reservation_ == this) {
    memory_.over_budget_reservation_ = nullptr;
  }
  memory_.released_.notify_all();
}

void RequestMemory::Reservation::grow(uint64_t total_bytes) {
  if (total_bytes <= size_bytes_) {
    return;
  }
  const BlockingScope blocking;
  std::unique_lock lock(memory_.mutex_);
  if (!fits_budget(total_bytes) && memory_.over_budget_reservation_ != this) {
    wait_for_budget(total_bytes, lock);
  }
  if (memory_.over_budget_reservation_ == this) {
    return;
  }
  if (size_bytes_ == 0) {
    position_ = memory_.holders_.insert(memory_.holders_.end(), &requester_);
  }
  Usage usage = memory_.get_usage(requester_.identity);
  usage.reserved_bytes += total_bytes - std::exchange(size_bytes_, total_bytes);
  memory_.set_usage(requester_.identity, usage);
}

void RequestMemory::Reservation::wait_for_budget(uint64_t total_bytes,
                                                 std::unique_lock<std::mutex>& lock) {
  const auto count_waiter = [&](int change) {
    Usage usage = memory_.get_usage(requester_.identity);
    usage.waiter_count += change;
    memory_.set_usage(requester_.identity, usage);
  };
  count_waiter(1);
  const absl::Cleanup stop_waiting = [&] { count_waiter(-1); };
  const bool is_queue_full =
      memory_.total_.waiter_count > kMaxWaiterCount ||
      memory_.get_usage(requester_.identity).waiter_count > get_identity_share(kMaxWaiterCount);
  // A request that has begun is not refused in favour of those that have not.
  const Deadline deadline =
      is_queue_full && size_bytes_ == 0 ? Clock::now() : get_deadline_after(kWaitTimeout);
  for (Deadline eviction_time = Clock::now(); !fits_budget(total_bytes);) {
    if (size_bytes_ > 0 && memory_.over_budget_reservation_ == nullptr) {
      memory_.over_budget_reservation_ = this;
      return;
    }
    if (Clock::now() >= eviction_time) {
      if (on_waiting_) {
        on_waiting_();
      }
      evict_stalled_upload(memory_.holders_,
                           is_within_identity_share(total_bytes) ? nullptr : &requester_.identity);
      eviction_time = get_deadline_after(kPollInterval);
    }
    if (Clock::now() >= deadline) {
      throw Error(ErrorCode::overloaded,
                  "the server is overloaded: request bodies hold {} of memory, and {} requests "
                  "wait for more",
                  format_byte_count(memory_.total_.reserved_bytes), memory_.total_.waiter_count);
    }
    memory_.released_.wait_until(lock, eviction_time);
  }
}

bool RequestMemory::Reservation::is_within_identity_share(uint64_t total_bytes) const {
  return memory_.get_usage(requester_.identity).reserved_bytes - size_bytes_ + total_bytes <=
         get_identity_share(memory_.budget_bytes_);
}

bool RequestMemory::Reservation::fits_budget(uint64_t total_bytes) const {
  const uint64_t limit_bytes = total_bytes > kMaxSmallReservationBytes
                                   ? get_identity_share(get_identity_share(memory_.budget_bytes_))
                                   : memory_.budget_bytes_;
  return memory_.total_.reserved_bytes == 0 ||
         (is_within_identity_share(total_bytes) &&
          memory_.total_.reserved_bytes - size_bytes_ + total_bytes <= limit_bytes);
}

void RequestMemory::set_budget(uint64_t budget_bytes) {
  const std::scoped_lock lock(mutex_);
  budget_bytes_ = budget_bytes;
}

uint64_t RequestMemory::get_reserved_bytes() const {
  const std::scoped_lock lock(mutex_);
  return total_.reserved_bytes;
}

RequestMemory::Usage RequestMemory::get_usage(const std::string& identity) const {
  const auto entry = usage_by_identity_.find(identity);
  return entry == usage_by_identity_.end() ? Usage() : entry->second;
}

void RequestMemory::set_usage(const std::string& identity, Usage usage) {
  const Usage previous = std::exchange(usage_by_identity_[identity], usage);
  total_.reserved_bytes += usage.reserved_bytes - previous.reserved_bytes;
  total_.waiter_count += usage.waiter_count - previous.waiter_count;
  if (usage.reserved_bytes == 0 && usage.waiter_count == 0) {
    usage_by_identity_.erase(identity);
  }
}

}  // namespace weir::server
