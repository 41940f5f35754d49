#pragma once

namespace weir {

// Call it first in main(). Otherwise oneTBB stops and detaches its workers at exit, and in glibc
// 2.36 pthread_detach() may read the unmapped stack of a thread that has just ended. A command that
// had succeeded would then die of SIGSEGV (journal/concurrency.md).
void keep_tbb_workers_until_exit();

}  // namespace weir
