# An agent against the floor, call by call

## Problem
In [the full storm](storm-table.md) an agent needs 8.1 to 8.7 CPU-seconds and the floor 5.7, two thirds of it in the kernel. A lone agent needed twice the floor's.

## Method
One `--agent` workspace of `full` on two cores, one voter with TLS, and `sync --force --clean`, alternating with `weir-floor` in the same directory. Cached trees were on ext4 without a journal, on a loop device in memory.
Uncached ones were on the virtual disk at first, and later on the loop device, after `POSIX_FADV_DONTNEED`. The load average was 100 to 700 on 32 cores, and equal runs differ by up to a fifth. The process saw a `/proc/meminfo` without other programs' dirty data.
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
| Through the page cache; the second run with a profiler | 20.3, 22.7 | 12.0, 14.3 | 17.0, 22.3 | 231 | 7,422 |
| **Direct** | 14.8 | 5.7 | 13.1 | 241 | 7,417 |
| The floor | 8.6 | 2.6 | 7.8 | 17 | 6,991 |

**The costs:** a build that reads such a file, and the next sync that copies chunks from it, read the disk. One write is in flight for each file, so a disk with 1 ms of latency and 1 GB/s would take a lone file at about 670 MB/s (estimated).
On the preset `art`, whose earlier sync had left 650 MB of such bases uncached for both builds, two pairs took 7.1 and 7.3 CPU-seconds before and 6.7 and 7.0 after. The old build would have found them cached, so with ample memory little of that gain is left.
With `--no-flush`, which is for slow disks, no write bypasses the cache.

## The result on `full`
Alternating runs, in CPU-seconds:

| | Before | After | The floor | Ratio of the medians, after |
|---|---|---|---|---|
| Cached | 1.69, 2.30, 1.97, 1.72 | 1.70, 2.01, 1.82, 1.57 | 1.20, 1.19, 0.95, 0.95 | **1.64** |
| Not cached | 2.16, 2.56, 3.08 | 2.19, 2.54, 2.81 | 1.52, 1.87, 1.93 | 1.36 |

**The gain is 5% at most, and these runs do not prove it.** The counts are certain: 40,000 fewer system calls, 25,000 page faults in place of 30,000, and 112 MB resident in place of 131. The cached ratio misses 1.5.
What stands in the way is the first table: about 0.45 s for the status calls, the lease, the directories and the stored pieces, each of which a promise needs, and as much user time in which no function has 3% of the sync.

**On reserved cores the ratio is the same.** `bench/run fleet one-agent --agent-workspaces --force --runs 4`, with cached trees on ext4 with a journal, on a loop device in memory. Ten cores ran nothing else, and shared their caches with builds and tests.
Weir took 2.46, 2.60, 2.31 and 2.33 CPU-seconds, and the floor 1.52, 1.48, 1.44 and 1.35: **1.67 times** (1.60 to 1.76). Both are a third above the table, so the other cores' load, or the journal, matters more than whether the cores are shared.
Weir had 103 MB resident, and wrote 687 MB.

After the last byte, the pass takes 0.53 to 0.65 s, as long as all of the floor's work before its flush. The inspection, the index and `--clean` add 0.13 s.

## Memory
| Change, with 16 cores reported | Resident MB |
|---|---|
| `art`, 40,000 files: before; with all changes | 280; **249** |
| 11.1 GB in 135,000 files, on 16 real cores, with the buffers of large blobs freed when the pieces start | 438 |
| The same on 4, and a mapped piece is released twice. Threads that were still reading one had mapped its pages again, for good: 108 MB of mapped files, now 69 | **398** |

So 300 MB is met for 40,000 files and missed for 135,000. The plan, the request and the spool's index keep about 1 KB for each file, 150 MB in that run, and the buffers of the pass 160 MB.
The presets cannot make 12 GB of 40,000 files within this machine's space. That run took 25.7 s and 30.5 CPU-seconds, with the voter on the same loaded cores, and `weir verify --clean` passed.

### The memory of each file
Six cores, tmpfs, one voter without TLS, and `full` with `--files 150000 --commits 300`, whose merge changes nine files in ten. heaptrack found no single holder: 23 MB of changes, 20 of index records, 16 of the spool's items,
26 of two hash tables and 9 of the request. Each row is one run, and includes the rows above it.

| Change | Resident MB | Page faults |
|---|---|---|
| Before, twice | 246 | 60,800 |
| The two tables hold an index or a pointer, and no copy of the id | 218 | 53,900 |
| After the plan, the trees' mapped pages and the freed memory are released | 189 | 58,000 |
| Each directory's list of changes holds only the three fields that a plan sets | **188** | **51,900** |

The release costs page faults, since the download had reused that memory, so it starts at 16,384 files. The last row removes most of what was freed.
`art` with `--files 150000 --commits 100 --size 12GiB` is a tree of 6.7 GB, of which a sync receives 2.8 GB. It took 338, 358 and 348 MB before, and **305, 312 and 305** after, so **300 MB is still missed**.
Its peak is in the pass, about 120 MB above that of the run without art. By reading, most of that is the buffers of four long blobs at a time. Fewer would slow art on many cores, and were not tried. The merge of 11.1 GB was not repeated.

Later, `art-4gb` with `--seed 5201 --files 125000 --commits 30` ran on ten reserved cores with its voter, on tmpfs and with TLS. The merge changes 112,500 files of 9.6 GB, one of 4 GiB. A merge of 12 GB would have exceeded the space that the test had.
Three syncs took 10.8, 7.2 and 7.8 s, the first with the voter's builds. They used 29, 27 and 29 CPU-seconds, and **290, 312 and 292 MB** resident. `weir verify --clean` passed after each.

### Default workspaces, and the disk
A default workspace of `full` has 292 to 300 MB, against 297 to 311 before. It keeps up to 256 MiB of deltas, so a larger merge exceeds 300 MB. It still writes 895 MB, 1.41 times the floor's: a pack must hold the base of each delta.

The idle disk, with the host store, was 1.15 times the workspace for `full`, 1.18 for `art`, 1.08 for `art-4gb` and 1.12 for 11.1 GB. No run had peers, whose pieces stay for five minutes.

## 100 agents on one busy disk
`team-` profiles of `full` at depth 1, separate host stores, four cores with the voter, and a new ext4 on a loop device in memory for each run. `dd` rewrote 500 MB and then slept for a second.
`/proc/meminfo` showed a constant 500 MB of dirty data, since the machine's own figure counts other disks. Git was conda-forge's newest, as a client of the same voter.

| | p50, s | The slowest, s | CPU-s | Write requests, thousands, with a last `sync` | Cache flushes |
|---|---|---|---|---|---|
| Git | 15.5, 19.0, 15.9 | 18.4, 20.5, 20.4 | 68, 72, 75 | 14.7, 14.5, 15.0 | 601 |
| 0.5.0 | 13.8, 13.7, 11.4 | 16.1, 16.1, 14.1 | 38, 37, 37 | 281, 281, 281 | 42,000 to 50,000 |
| Now | 7.1, 7.0, 6.8 | 7.9, 8.2, 8.0 | 15, 15, 14 | **123, 123, 126** | 1,300 to 1,600 |

Both targets are met on this device, which has no limit of requests. **A surprise:** Git needs an eighth of Weir's requests, probably because new files get adjacent blocks at writeback. On a disk of 3,000 requests a second, Weir's flush would take 41 s.
Replacing files in place of overwriting them should win there, and loses where the cores bind. It was not built.

## The first clone, against 0.5.0
`full` on tmpfs, with three restarted voters without bundles and the client on the same four cores. Medians, and the range of the wall time:

| | Wall, s | Client, CPU-s | Voters, CPU-s |
|---|---|---|---|
| 0.5.0; then this release before the changes. Four pairs | 1.15; 1.21 | 2.98; 2.85 | 0.82; 0.96 |
| 0.5.0, seven later pairs | 1.15 (1.00 to 1.27) | 2.96 | 0.88 |
| This release, with reused buffers | 1.23 (1.07 to 1.38) | 2.89 | 0.94 |

The voters write each piece, 200 ms of a profile, and faulted in a new buffer for it, 165 ms with its `munmap`. Reusing the buffers took that profile from 1,392 to 1,033 ms, against 1,029 for 0.5.0, partly by noise. The total CPU time is now equal.
**The wall time is still 7% longer.** In two timelines the client's cores idled for 40 to 80 ms longer at the start of the download: one thread cuts the snapshot, in 52 ms, and each first piece is built and stored before its first byte.
These runs predate one change, a status call less for each new file.

**A clone's plan now reads its trees on all cores,** level by level into the cache of diffs, and the cut then finds them there. A wrong guess: that the snapshot's cut was the cost. With only that one parallel, it took 15 ms,
and the cut of the merge before it 40 ms. The planner cuts the merge to count its blobs, which decides where the snapshot starts. Syncs do not prefetch, since their diffs are few or cached.

| Medians, on the same four cores | 0.5.0 | Before | After |
|---|---|---|---|
| From the plan's request to the next request, ms; only the snapshot parallel; 7 pairs, load average 150 | | 70 (56 to 102) | 57 (46 to 63) |
| The same with every bundle parallel; 5 pairs, load average 80 to 120 | | 73 (66 to 92) | **54** (49 to 66) |
| The clone, s; 11 rounds, load average 25 to 30 | 1.03 (0.92 to 1.16) | 1.07 (0.90 to 1.17) | 1.04 (0.90 to 1.22) |
| The same, 15 pairs in the other order | 1.12 (0.87 to 1.27) | | 1.04 (0.89 to 1.22) |

The ratios to 0.5.0 are 1.01 and 0.92, so the clone is level within the noise. The change explains about 20 ms, and the last column also has the smaller tables of [the client](#the-memory-of-each-file).
A piece is still stored before it is sent. By the profile above that is under 1 ms for each, which the other downloads overlap.

A lone sync of 10 files is level: 38.3 ms against 38.2, as medians of 41 alternating runs, with 40.5 against 38.9 CPU-ms and four requests each.

## A profile of `studio`
A merge takes 0.36 and 0.37 CPU-seconds, and a commit that changes no file 0.31 and 0.36. The target is 0.3. In a profile of 485 ms, the status of 57,725 files has 128, and the listing for `--clean` about 100.

On reserved cores, with ext4's journal, it is no cheaper: 0.32 to 0.55 CPU-seconds in twelve merges, with medians of 0.41 and 0.42 for the two of `bench/run agent-sync --clone-option=--agent`, and 13 to 15 MB written.
The kernel has two thirds of the samples. `fstatat` has 32%, and the listing for `--clean` 19%.

| Alternating runs | The first merge, CPU-s | The second | Page faults |
|---|---|---|---|
| Before profiles had an index of version 4 (9177b363), and with it; eight pairs | 0.42; 0.47 | 0.41; 0.44 | 5,300; 9,600 |
| With it, and with its output buffer reserved; six pairs | 0.42; 0.41 | 0.37; 0.42 | 9,600; **7,700** |

So that version costs about 0.04 CPU-seconds, as far as this noise shows, and writes 7 MB less. The reserved buffer saves a fifth of the page faults, and no time that these runs can show.

## Tried, and not kept
| Option | Measured | Why not |
|---|---|---|
| Multi-buffer SHA-1 with AVX-512, from intel-ipsec-mb 1.3 | The sizes of `full` in batches of 64: 170 ms against 303 | 7% of a cached sync, for a library of 13 MB that is for x86 only and refuses 64 KiB or more. The pass would have to hold 64 results and leases at once |
| A shared lock for the attribute rules | 2,400 more context switches, and no gain | Each new directory's insertion slept. It was reverted |
| Skip the listing of a directory whose change time is that of the last clean | Not built. It could save a fifth of a `studio` agent's sync | `--clean` would trust a cache, and a build changes those directories anyway |
| Hash on idle cores during the download | Not built. It could take a quarter off the pass | Each file would be read and applied twice, which adds more CPU time than the target allows |
