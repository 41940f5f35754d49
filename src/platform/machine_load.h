#pragma once

#include <cstddef>

namespace weir {

// Counts all cores that are online, whichever this process may use.
size_t get_machine_core_count();

// The machine's threads that run or wait for a core now, the caller included. 0 without /proc,
// or without a free descriptor.
size_t count_runnable_threads();

}  // namespace weir
