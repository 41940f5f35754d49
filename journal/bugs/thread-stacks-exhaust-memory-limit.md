# Thread stacks exhausted the memory limit, and a failed thread start aborted the node

Found by a model that had not written the code, testing overload under `RLIMIT_DATA`.

- After a burst of pushes a voter refused all work with 98 MB resident. `WorkQueue` had started 32 `std::jthread` for each voter, and their stacks of 8 MiB count as data for ever.
- When it could not start a thread, the push got status 500 with no hint, and its task stayed in the queue.
- oneTBB starts its workers on demand, from other workers. A failure there throws on a thread with no handler.

## Fix

`WorkQueue` and `PeriodicTask` use `WorkerThread`. The queue starts the thread before it adds the task; after a failed start the existing threads take the task, and with none the queue reports that it is full.
A node starts all oneTBB workers first, with tasks that wait for each other. They never exit, and oneTBB wakes the most recently idle ones. So that a machine with many cores still starts under a small limit,
their number is limited to an eighth of the memory limit, at 4 MiB each.

A smaller default stack was rejected: walks recurse through 2,048 directories.

Cost: an idle node has one sleeping thread for each core from its start.

Tests: `work_queue_test.cpp`, `worker_thread_test.cpp`, `tests/cases/resources/thread-start-near-memory-limit-aborts-node.sh`.
