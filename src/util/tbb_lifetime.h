#pragma once

namespace weir {

// Call it first in main(). Otherwise oneTBB stops and detaches its workers at exit, and in glibc
// 2.36 pthread_detach() may read the unmapped stack of a thread that has just ended. A command that
// had succeeded would then die of SIGSEGV (journal/concurrency.md).
void keep_tbb_workers_until_exit();

// Starts every oneTBB worker now. oneTBB starts them on demand, from other workers, and ends the
// process if it cannot. Their stacks count against RLIMIT_DATA, so this also limits their number to
// what an eighth of the memory limit holds.
void start_tbb_workers();

}  // namespace weir
