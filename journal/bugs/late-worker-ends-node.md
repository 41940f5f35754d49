# oneTBB started a worker late, and a failed start ended the node

Known from the journal, which has [the cause](arenas-exhaust-data-limit.md): demands of different arenas reach the pool out of order, so it starts more threads than its limit allows. Each needs 4 MiB of `RLIMIT_DATA`.

**Fix.** The pool has a fixed size, 256 threads on up to 64 cores, and they never exit. A node that starts under `RLIMIT_DATA` starts 255 of them first, which is the most that oneTBB lets a program ask for, and then lowers the limit.
Their stacks would be 1 GiB of data. So they start one at a time, and each maps the unused part of its stack again with `MAP_GROWSDOWN`, as `WorkerThread` does. That also returns the eighth of the limit that the stacks had.
Under a control group no allocation fails, and nothing changes.

**Rejected.** One arena for the whole server: a caller that finds no free slot hands its work to another thread, and the outage handler and the cancellation check are thread-local. Replacing `pthread_create`: a new worker also
allocates its own state, and ends the process if that fails. A few spare workers: the overshoot has no bound but the pool's size.

**Not covered.** A limit that is set on a running node, and a limit on the number of threads.

**Cost.** 255 sleeping threads under `RLIMIT_DATA`.

**Test:** `MemoryLimitTest.ConcurrentArenasStartNoThreadUnderADataLimit`. Its 64 concurrent callers did not provoke the race in three runs without the fix, so it also checks that the whole pool has started, within 128 MiB.
The crash itself was not reproduced again.
