# Killing a process that waits in a mount

With the server paused, a process that appended to an unfetched file stayed in state D after `SIGKILL`, until the retry timeout of
150 s. Once the mount has read a request, the kernel waits for the answer whatever signal arrives, and only sends `FUSE_INTERRUPT`.
A plain `read` had hidden this: it waits for a page that a background request fills, and that wait is killable.

## What ends the wait
| Option | Verdict |
|---|---|
| A stop token through every layer | A request can wait in three single-flight tables, the host store's lock between processes, the manifest's mutex of a large blob, and the mutexes of the index gate and the alternate. Each would need a cancellable wait, and a way to hand its download to the next waiter. One that is missed hangs again |
| Answer `EINTR` from libfuse's interrupt callback, and let the handler run on | A write that was reported as failed would be applied later, possibly over a newer one. The high-level API of the control file system has no such callback |
| **Download on another thread, and stop waiting for it** | Chosen. It sits at the two entries into the network, `read_range` and `fetch_sizes`, and around the control file system's calls. The tree sees a failed download, which it had to handle anyway |

The price is one thread for each miss. A whole small file whose bundle is in memory takes none. An abandoned download ends by the retry
timeout. The limit of request threads rose from 256 to 4,096, because a free thread must read the interrupt.

## Which signals count
The kernel sends the interrupt for any signal, and does not restart a call that the mount fails with `EINTR`. Answering every interrupt
would fail `stat` under a timer's signal, and turn a page fault into `SIGBUS`. It is also sent only once, so a `SIGKILL` after a handled
signal is never reported. After an interrupt the request therefore polls `SigPnd` in `/proc/TID/status` every 50 ms, for the `SIGKILL`
that the kernel sets for any fatal signal. No other interface gives a thread's pending signals.

## What the test of 13 kinds of request found
- A read with `O_DIRECT` still hung: with `FUSE_CAP_ASYNC_DIO` it is a background request with an uninterruptible wait. The mount now declines that capability.
- `SIGTERM` after a handled signal did not end the wait. The kernel converts it only for a thread that has no signal pending. `SIGKILL` always works, so this stays.

## What remains
Reasoned, not tested: the kernel's own locks are not killable. A process that waits for an inode or a directory that another blocked request
holds ends only after that one. Writeback of a mapping is never interrupted, and failing it would lose the write.

## Versions of libfuse
Debian 12 has 3.14. The directory `fuse/` also compiled without a warning against the headers of 3.16.2, 3.17.4 and 3.18.2. Linked with conda-forge's 3.18.2,
`weir` passed the 110 tests of mounts, their signals, watchers, writes, failures and syncs. CI builds only with 3.14.
