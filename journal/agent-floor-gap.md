# An agent against the floor, call by call

## Problem
In [the full storm](storm-table.md) an agent needs 8.1 to 8.7 CPU-seconds and the floor 5.7, two thirds of it in the kernel. A lone agent needed twice the floor's.

## Method
One `--agent` workspace of `full` on two cores, one voter with TLS, and `sync --force --clean`, alternating with `weir-floor` in the same directory. Cached trees were on ext4 without a journal, on a loop device in memory.
Uncached ones were on the virtual disk, after `POSIX_FADV_DONTNEED`. The load average was 100 to 330 on 32 cores, and equal runs differ by up to a fifth. The process saw a `/proc/meminfo` without other programs' dirty data.
**No run had memory pressure or evicted inodes**, so reclaim is measured only as the cost of evicting the files afterwards.

## The differences
Milliseconds of one profile of each, with cached trees, before the changes below. The profiler adds about a third.

| Work | Weir: calls | ms | Floor, ms | Verdict |
|---|---|---|---|---|
| libcrypto | | 387 | 384 | The same bytes are hashed |
| Open, read, write, truncate | 137,000 | 703 | 735 | Equal. Weir's 82 ms in ext4's search for a free inode came from the set-up's deletions, and are left out |
| Status | 129,000 | 169 | 0 | One for the inspection, one under the lease, and one for the index |
| The lease, and `close` | 81,000 `fcntl` | 193 | 67 | **`F_SETSIG` is gone.** The lease is what makes overwriting in place safe |
| Opening and listing directories | 16,600 | 77 | 0 | Permissions, the comparison, the inspection, the pass and `--clean` |
| Storing and mapping the pieces | 1,250 | 86 | 0 | No file changes before the last byte |
| Page faults and `madvise` | 29,000 | 110 | 13 | **Fewer buffers for long blobs** |
| Other user time | | 630 | 194 | Flat: `memcmp` 60, hash tables 36, inflating 29, `malloc` 39 |

With uncached trees, Weir's `posix_fadvise`, probes and reads took 799 ms, and the floor's `io_uring` 695.

## Direct I/O for long files
A program overwrote uncached files of the tree on one thread, wrote them back and evicted them. CPU-ms of all three steps, in two runs:

| Files | Through the page cache | Direct read and write | Direct read only |
|---|---|---|---|
| 1,000 of 16 to 64 KiB, 27 MiB | 70, 65 | 127, 126 | 100, 89 |
| 926 of 64 to 256 KiB, 97 MiB | 149, 192 | 209, 142 | 343, 120 |
| 146 of 256 KiB to 8 MiB, 100 MiB | 138, 119 | **36, 42** | 61, 259 |

So from 256 KiB on, an uncached file is read and overwritten past the page cache. Its last partial page cannot be, and costs a request of its own, which is why short files lose.
That is 18% of the bytes of `full`, and about 3% of an uncached sync, which is within the noise of whole runs: 2.85, 3.13 and 2.57 CPU-seconds before, and 2.84, 2.50 and 2.82 with a threshold of 128 KiB.
It should gain more on VMs, where the first touch of a page costs 4 CPU-seconds for each gigabyte. **The cost:** such a file is still uncached afterwards, so a build that reads it waits for the disk.

## Direct I/O for large files
In the first run of `art-4gb` (6.9 GB of files, 5.5 GB received), `write` had 8.3 of 22.5 CPU-seconds, and 5.6 of those cleared fresh pages. The floor overwrites cached pages. Weir cannot, since a large file's hash is known only at its end.
Its unnamed file is now written with direct I/O, 2 MiB at a time, on the loop device:

| | CPU-s | Of those, the kernel's | Wall, s | Resident MB | Written MB |
|---|---|---|---|---|---|
| Through the page cache; the second run with a profiler | 20.3, 22.7 | 12.0, 14.3 | 17.0, 22.3 | 226 | 7,422 |
| **Direct** | 14.8 | 5.7 | 13.1 | 235 | 7,417 |
| The floor | 8.6 | 2.6 | 7.8 | 17 | 6,991 |

**The costs:** a build that reads such a file, and the next sync that copies chunks from it, read the disk. One write is in flight for each file, so a disk with 1 ms of latency and 1 GB/s would take a lone file at about 670 MB/s (estimated).
With `--no-flush`, which is for slow disks, no write bypasses the cache.

## Tried, and not kept
| Option | Measured | Why not |
|---|---|---|
| Multi-buffer SHA-1 with AVX-512, from intel-ipsec-mb 1.3 | The sizes of `full` in batches of 64: 170 ms against 303 | 7% of a cached sync, for a library of 13 MB that is for x86 only and refuses 64 KiB or more. The pass would have to hold 64 results and leases at once |
