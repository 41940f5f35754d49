# Concurrent pushes exhausted a data limit that their budget fitted

Known from the journal, with no measured cause: under 800 MiB, some of 64 pushes of 24 MB were refused as out of memory.

**Reproduced** only with files of 1 MB or less. With one file of 24 MB, all passed. With 24 files each, 43 of 64 were refused, and in other runs oneTBB ended the process because it could not start a thread.

**Cause.** The first guess was that a push's pipeline holds more than its reservation. But in a failing run the peak resident size was 292 MiB, while `VmData` was 798 MiB. glibc returns an arena's free pages
with `madvise`, and leaves them writable, so `RLIMIT_DATA` counts the largest size that each arena has ever had. The pushes' threads visit all 32 arenas in turn. A control group counts resident pages, and is not affected.

**Fix.** A process that starts under `RLIMIT_DATA` has one arena for each 512 MiB of it. The same 40 pushes then all passed with no failed allocation, at a `VmData` of 526 and 365 MiB.

**What remains.** A limit that is set after the start keeps the earlier arenas. oneTBB could still start a worker late, and ends the process if that fails: [that is fixed](late-worker-ends-node.md).

**Why a worker starts late.** Each calling thread has its own task arena. oneTBB computes the change in its demand for workers under a lock, but passes it to the thread pool outside it, in order only within one arena
(`market::adjust_demand`). If one arena's increase overtakes another's decrease, the pool briefly sees more demand than `max_allowed_parallelism`, and starts threads. A separate program with a limit of 3 workers, all started,
and 16 threads that call `parallel_for` between pauses, ended with 6 workers in 2 of 5 runs on a busy machine. With one shared `task_arena` it kept 3 in 4 of 4 runs. Neither was traced in the server itself.

**Cost.** More contention in `malloc` under a small data limit, not measured.

**Test:** `test_concurrent_pushes_queue_within_a_data_limit`.
