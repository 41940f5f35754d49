# Cached opens in a mount

## The problem

Each `open` and `release` is a FUSE request, only so that the mount [knows which files may have dirty mapped pages](bugs/mapped-store-lost.md). If `open` answers `ENOSYS` once, the kernel opens every file by itself.
That holds for the whole mount, so read-only opens cannot be exempted.

## Options

| Another way to find dirty pages | Result |
|---|---|
| `syncfs`, and then a sentinel request behind the writes | Not built. It needs `syncfs` to have queued every write when it returns, which FUSE does not promise, and a barrier across libfuse's threads between reading a request and handling it |
| Flush every file that the kernel has read | Exact, but each Git command would cost as much as the build's opens |
| Find the shared mappings in `/proc/*/maps` | Built. `munmap` writes dirty pages back and waits, so only live mappings matter |

## Measurements

One process opens, reads and closes 20,001 cached files, three times alternately, on 4 cores of a machine with a load average near 100.

| | Microseconds for each file | `git status`, beside 800 processes |
|---|---|---|
| Tracked opens | 166, 137, 141 | 0.11 and 0.13 s |
| `weir.trackOpens=false` | 24, 15, 35 | 0.23 and 0.28 s |
| Real files on tmpfs | 36, 12 | |

Later, on four cores that ran nothing else, a C program read 20,040 cached files of about 400 bytes. Each cell has three passes in each of three alternating clones.

| | Microseconds for each file |
|---|---|
| Tracked opens | 53 to 55, 60, 67 to 71 |
| `weir.trackOpens=false` | 7.3 to 8.1, 5.2 to 6.3, 7.0 to 7.5 |
| Real files on tmpfs | 3.9 to 4.2, 3.7, 5.3 |

So the two requests of a tracked open cost about 50 µs without any load, which is twice the target for the whole open.

## The choice

The scan misses a process in a sibling container, one that is not dumpable, and one that is inside `munmap` at that moment. Git then misses its stores until they are written back, a sync keeps them in the recovery directory, and a forced unmount loses them.
It also doubles the time of a Git command. So `weir clone --agent --virtual` turns it on, where builds open many files and nobody edits, and other mounts keep the exact list. A default for everyone needs a kernel interface that waits for a FUSE mount's dirty pages.
