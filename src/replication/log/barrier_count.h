#pragma once

#include <cstdint>

namespace weir::replication {

// How many read barriers the calling thread has begun. A request's count is the difference.
inline thread_local uint64_t thread_barrier_count = 0;

}  // namespace weir::replication
