#include "storage/ingest/memory_reservation.h"

#include <condition_variable>
#include <mutex>

#include "util/blocking.h"

namespace weir::storage {
namespace {

// Both totals only grow. A reservation may start once all requested bytes up to its own, less the
// released bytes, fit in the budget.
std::mutex totals_mutex;
std::condition_variable bytes_released;
uint64_t total_requested_bytes = 0;
uint64_t total_released_bytes = 0;

}  // namespace

MemoryReservation::MemoryReservation(uint64_t byte_count) : byte_count_(byte_count) {
  const BlockingScope blocking;
  std::unique_lock lock(totals_mutex);
  const uint64_t end = total_requested_bytes += byte_count;
  bytes_released.wait(lock, [&] { return end <= total_released_bytes + kDeltaMemoryBudgetBytes; });
}

MemoryReservation::~MemoryReservation() {
  const std::scoped_lock lock(totals_mutex);
  total_released_bytes += byte_count_;
  bytes_released.notify_all();
}

}  // namespace weir::storage
