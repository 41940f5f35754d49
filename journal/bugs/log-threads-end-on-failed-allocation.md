# A failed allocation in a thread of the log ended the server

Found by a model that had not written the code, reading it for its use of memory. It was not provoked on a running server.

The follower, the appender and the barrier caught only `Error`, so `std::bad_alloc` terminated the process. They now run under `repeat_until_stopped`, whose handler allocates nothing for its pause.
A retry is sound only if the failed step changed nothing: `AppliedState` published a state before it stored the entries, and would have served edges a log with a hole. It now allocates first.
The exception never becomes a command's outcome, which would differ between nodes.

`StateStore::save` reserves its whole batch, to avoid an exception inside RocksDB's `WriteBatch`. An allocation that fails within RocksDB's own write is not handled.

Test: `LogThreads.ContinueAfterAFailedAllocation`. The order within `AppliedState` and the reserved batch have no test.
