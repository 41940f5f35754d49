# A crash at exit in `pthread_detach` had no test

Known from the journal: [one `weir evict`](../concurrency.md#a-crash-at-exit) died of SIGSEGV after its result, and release 0.3.0 avoids the call that crashed.

The race lasts a few instructions inside glibc, and no attempt was made to provoke it. The test checks its precondition instead: a preloaded library logs each caller of `pthread_detach`, and oneTBB must not be one.
It covers `weir-server`, `weir clone`, `verify` and `evict`. With the programs of release 0.2.0 it fails, with dozens of such calls.

**Test:** `test_programs_do_not_detach_tbb_workers`.
