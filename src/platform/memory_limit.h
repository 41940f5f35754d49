#pragma once

#include <cstdint>

#include "util/clock.h"

namespace weir {

// The memory that this process may use: the least of the machine's memory, the limits of its
// control groups, and RLIMIT_DATA.
uint64_t read_memory_limit_bytes();
// RLIMIT_DATA alone, or RLIM_INFINITY. Only this limit makes an allocation fail.
uint64_t read_data_limit_bytes();

// Makes malloc return large blocks to the kernel. By default it keeps up to 64 MiB for each of
// eight arenas a core, so the process would hold far more than its budgets. Call it before threads
// start.
void limit_allocator_retention();

// Returns the free pages inside malloc's arenas to the kernel. It visits every free block, so call
// it only after a large job.
void release_free_memory();

struct AllocationFailures {
  uint64_t count = 0;
  Clock::time_point last_time;  // Valid unless `count` is zero.
};

// Makes operator new record each failure, and retry for 2 s before it throws std::bad_alloc. Most
// shortages end as other requests do, and not every library survives the exception.
void record_allocation_failures();
AllocationFailures get_allocation_failures();

// While it exists, the thread that constructed it retries a failed allocation for 30 s. It is for
// work that can no longer be refused.
class CommittedWorkScope {
 public:
  CommittedWorkScope();
  CommittedWorkScope(CommittedWorkScope&&) = delete;
  ~CommittedWorkScope();
};

// Whether a thread in a CommittedWorkScope is waiting for memory, which new work must leave to it.
bool is_committed_work_waiting();

}  // namespace weir
