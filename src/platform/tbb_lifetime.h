#pragma once

namespace weir {

// Call it first in main(). Otherwise oneTBB stops and detaches its workers at exit, and in glibc
// 2.36 pthread_detach() may read the unmapped stack of a thread that has just ended. A command that
// had succeeded would then die of SIGSEGV (journal/concurrency.md).
void keep_tbb_workers_until_exit();

// Starts every oneTBB worker now. oneTBB starts them on demand, from other workers, and ends the
// process if it cannot. It also limits the running ones to as many stacks as an eighth of the
// memory limit holds.
//
// The pool exceeds that number when the demands of two arenas reach it out of order. So under
// RLIMIT_DATA, which can fail a start, this starts the whole pool, about 256 threads, and makes the
// kernel account their stacks as stacks.
void start_tbb_workers();

}  // namespace weir
