# A floor for the storm

## Problem
The storm's target is twice the hardware's limit, and that limit was an estimate: 20 to 30 s for 15 agents on two cores, from a program that had no network and ran on another machine.
A ratio needs a measurement on the same machines. A slow floor passes every ratio, so each choice below favours the floor.

## Design
| Question | Choice | Why |
|---|---|---|
| Who sends? | Four stripes, each down a tree with a fan-out of four. An agent relays one stripe | Each agent sends at most one copy, and 3,000 are six hops deep. A chain would be 3,000 hops deep, and in a single tree a quarter of the agents would send four copies |
| May a parent be on the same machine? | Only by chance | The agents of a machine stand for separate hosts |
| Different bases? | The stripes assume the newest base. A server sends each agent the files that differ in its base, and the list of records to skip | No file is written twice |
| Encoding | Git deltas in zstd frames of 128 KiB; art is sent as it is | One decompression for about 300 files, and not one for each |
| Large files | Segments of 256 KiB, each a delta against the same range of the old file | Constant memory, and data that stays in the CPU's cache. Content that has shifted would cost more bytes; the generator's art does not shift |
| Reading | Up to 64 bases with one `io_uring` call | The kernel merges the reads of adjacent files |
| Writing | In place: `openat`, `pwrite`, `close`, and `ftruncate` if the file shrinks | No new inode and no new page. No real client could do this, since a crash would lose the base |
| Unchanged segments of a large file | Written anyway | The job is defined as writing the files |
| Hash | Plain SHA-1, once | |
| Flush | `syncfs` in a loop beside the writers, and once at the end | The disk works while the cores do |
| Start | A barrier, with the parents already assigned and the listening sockets open | The timed process still starts, loads its key and makes its TLS handshakes |

Not timed: building the streams on the servers, and assigning the parents.

## Tuning
Two two-core VMs with 8 GB and 15 agents each, preset `full`. The file system is ext4 without a journal, mounted with `discard`. Each row is one storm, and each storm has another merge. The last three rows are from another pair of VMs.

| Floor | Bases read from the disk, MB | The two machines ended after, s | CPU-s for each agent | Write requests for each agent |
|---|---|---|---|---|
| `pread`, trees copied with `cp -a` | 301 | 28, 34 | 3.7 | 34,000 |
| The same, one flush at the end | 338 | 37, 59 | 4.5 | 35,000 |
| As the first, with colder caches and `perf` running on the slower machine | 462 | 40, 53 | 5.4 | 44,000 |
| `unlink` and a new file, in place of overwriting | | Stopped after 115 | | |
| **`io_uring`, trees written in path order** | 323 | 22, 46 | 3.0 | 24,000 |
| **The same, after the page cache was dropped** | 550 | 30, 32 | 3.4 | 25,000 |
| That, with two stripes and a flush every 2 s | 539 | 31, 52 | 3.4 | 25,000 |

- **Wrong guess:** I expected 1.2 CPU-seconds and the network, as for a lone agent. Fifteen trees have 8.5 GB, so most bases are not in memory, and three quarters of the CPU time is the kernel's:
  one request to read each file and one to write it, page reclaim, and faults on pages that the hypervisor had taken back (14% of the samples were in the copy out of the page cache).
- Batched reads and the disk layout were changed together, so neither has a gain of its own. Together they cut a cold agent from 5.4 to 3.4 CPU-seconds.
- In the runs of 46 to 59 s that had no profiler, the slow machine waited for its disk for 39 to 49% of the time, with the same CPU time as the other. The same machine was fast in the storm between two such runs. The disks are probably shared,
  so one run each cannot separate the flush's variants from that noise. On [200 machines](storm-table.md#3000-agents) the last tenth hardly waited for its disks, and the floor took 5.0 to 5.1 CPU-seconds an agent with all of its bytes on the link.
- New files cost more than they save. Delayed allocation would merge their writes, but freeing the old inodes took 16% of the samples and creating new ones 12%, and the machine was idle for 12%.

Not tried: multi-buffer SHA-1, kernel TLS, and running a machine's agents one after another.

## A second author's attempt
**Question.** Can the floor be made faster where it binds, with 15 cold trees on two cores? A quarter of those samples are page reclaim and writeback, which this machine's memory cannot show. Four agent machines.

A model that had not written the floor tried five changes, each alone, in one storm of 60 agents, in this order and each with another merge. None was kept.

| Floor | p50, s | Last, s | CPU-s for each agent | MB written | Write requests |
|---|---|---|---|---|---|
| Unchanged, on fresh trees | 26.3 | 34.6 | 3.48 | 632 | 23,900 |
| Unchanged | 31.4 | 36.6 | 4.02 | 632 | 25,400 |
| Pages that equal the base are not written, unless they lie between changes less than 64 KiB apart | 31.3 | 37.1 | 3.96 | 536 | 28,400 |
| `O_DIRECT` for whole segments of 256 KiB | 28.0 | 35.9 | 3.74 | 632 | 27,000 |
| `RWF_DONTCACHE` for every write | 31.4 | 40.3 | 4.31 | 643 | 32,900 |
| One frame at a time in each agent, in place of five | 32.4 | 35.4 | 3.83 | 636 | 28,100 |
| One flush, at the end | 30.4 | 37.7 | 3.94 | 624 | 26,500 |
| Unchanged | 31.6 | 40.9 | 4.10 | 641 | 29,400 |

- The best, `O_DIRECT`, needed 7 to 9% less CPU time than the unchanged runs around it. That is half of the difference between the unchanged runs, and it must lose where the bases are cached. So the floor may be a tenth too slow, and no attempt showed more.
- **Wrong guess:** I expected a large gain from writing 15% fewer bytes, and from keeping pages out of reclaim. The cost follows the 40,000 files and their requests, and both changes added requests.
- The floor also gets slower after its first storm here, and its write requests grow by a quarter in eight. It keeps no state but the files, so at least a part of [Weir's slowdown](storm-table.md#the-slowdown-from-storm-to-storm) is the machine's.

## Without a download
The followers' target needs a floor that has its bytes. With `--follow`, each agent machine builds its agents' streams from its own repository and flushes them before the barrier, and `weir-floor` reads those files in place of its connections.
Downloading them ahead would have needed a second run of the relay, for the same files. The timed process still starts, loads its key, and copies the streams out of the page cache.

One agent of `full`, on three shared cores and tmpfs, took 0.75 s with its download and 0.59 s without, on two different merges. That run only shows that the mode works: no connection was opened, and every file had its hash.
