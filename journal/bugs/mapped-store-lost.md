# A store to a shared mapping was missed or lost in a mount

A model that had not written the code found this, testing mounts. `git commit -a` omitted a file with such a store, `git checkout` replaced it, and the end of the daemon lost it, all without an error.

A store sends no request; the mount learns of it by the writeback. The hook, a sync and a stop called `syncfs`, which on FUSE starts the writeback and does not wait. When the daemon died, the kernel killed the mount's process at once.

The mount now answers `open` and `release`, and so knows each file with an `O_RDWR` handle. Every writable mapping has one, also after `close`. The hook and a sync ask for those paths, and open and close each, which waits for its writeback.
The hook does so also for a Git that gets no list of changes. At a stop, the process first fails reads of those files, and then has the kernel write and drop their pages. So an earlier store is kept, and a later one raises `SIGBUS`.
The daemon's death now sends `SIGUSR1`, after which the process does the same and exits.

| Option | Verdict |
|---|---|
| `SIGTERM` at the daemon's death | It unmounts, so later writes would go to the bare mount point. The kernel also sends the signal once for each thread of the daemon, and the second one would kill the process (by reading). The handler of `SIGTERM` now stays too, since a service manager and the daemon each send one |
| Invalidate the pages for each hook | It drops the cache, and a process that is killed while it waits for its own mount never ends. At a stop a child does the first, long writeback for that reason |
| Scan `/proc/*/maps` | It misses other PID namespaces |
| `direct_io` | It breaks shared mappings |

Cost: two requests for each `open` of a file, which needed none. It was not measured.

Still open: `SIGKILL` or a crash of the mount's own process loses stores without `msync`, and so does a writeback whose download fails. A reader that runs no hook, such as a library or Git in a submodule, sees the old stat data until the writeback.

Tests: `test_virtual_mappings.py`, and the four cases `*-mapped-store`.

The case `killed-mount-loses-mapped-store` shows the `SIGKILL`. The dirty page is only in the kernel, which fails its writeback once the connection has ended. It needs [a process that keeps the connection](git-skips-files-when-mount-dies.md). Periodic writeback would only shorten the window.
