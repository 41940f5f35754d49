#pragma once

#include "util/bytes.h"

namespace weir::storage {

// For the pushes of one process that resolve large deltas. A delta of 16 KiB can build 1 GiB, so
// neither the size of a request nor the number of pushes bounds that memory.
inline constexpr uint64_t kDeltaMemoryBudgetBytes = 3 * kGibibyte;

// Holds a share of kDeltaMemoryBudgetBytes until it is destroyed. The constructor waits for the
// share, in order of arrival. `byte_count` must not exceed the budget.
class MemoryReservation {
 public:
  explicit MemoryReservation(uint64_t byte_count);
  MemoryReservation(MemoryReservation&&) = delete;
  ~MemoryReservation();

 private:
  const uint64_t byte_count_;
};

}  // namespace weir::storage
