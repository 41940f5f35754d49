#include "storage/ingest/memory_reservation.h"

#include <gtest/gtest.h>

#include "util/threads.h"

namespace weir::storage {
namespace {

TEST(MemoryReservation, ConcurrentSharesNeverExceedTheBudget) {
  std::atomic<uint64_t> reserved_bytes = 0;
  run_on_threads(1000, 8, [&](size_t index) {
    const uint64_t byte_count = kDeltaMemoryBudgetBytes / (1 + index % 4);
    const MemoryReservation reservation(byte_count);
    EXPECT_LE(reserved_bytes += byte_count, kDeltaMemoryBudgetBytes);
    std::this_thread::yield();
    reserved_bytes -= byte_count;
  });
}

}  // namespace
}  // namespace weir::storage
