# Waiting for the disk

## Problem
A successful sync means that its files are on disk. Release 0.1.0 called `syncfs` for more than 128 changes, which also waits for
every other process's data: a build's output, or 99 other agents.

## Options
A probe overwrote 40,000 of 100,000 files (630 MB) on a quiet 2-core VM, whose ext4 has no journal and whose disk writes 5 GB/s.
CPU is the whole machine's. Two runs, where two are listed.

| Method | Seconds | CPU-seconds | Write requests | Cache flushes |
|---|---|---|---|---|
| `syncfs` at the end | 0.69, 0.61 | 0.63, 0.57 | 29,400 | 1 |
| **`syncfs` also in the background** | 0.57, 0.53 | 0.61, 0.63 | 28,400 | 3 |
| `sync_file_range` with a wait for each file, then `syncfs` | 0.44, 0.51 | 0.71, 0.90 | 38,000 | 1 |
| `sync_file_range`, then `fsync` for each file, 8 threads | 1.34, 1.36 | 1.87, 1.57 | 86,800 | 17,600 |
| `fsync` for each file, 30 threads | 1.05 | 1.63 | 86,900 | 7,000 |

`sync_file_range` writes no inode. Ending it with one `fsync` would be right on a file system whose journal is ordered, and wrong on this
one, so it was not built.

## Choice
`syncfs` is two to three times cheaper, so it stays while `/proc/meminfo` shows no more dirty data than the checkout's own plus 16 KiB for
each file. Past that, the checkout starts each file's writeback itself and ends with `fsync` on 32 threads. The 16 KiB was not tuned, and is now 64 KiB.

## 100 agents on one disk
8 cores, `team-` profiles, separate host stores, `bench/run fleet`. The writer is `dd`, which overwrites 4 GiB again and again. Two runs each;
Git's ran at the same time on other machines of the same size. Git does not sync its files.

| | p50 s | p99 s | CPU-seconds | Written |
|---|---|---|---|---|
| Weir | 12.7, 12.6 | 12.9, 12.9 | 76, 76 | 2.8 GB |
| Weir, with the writer | 14.3, 13.7 | 14.8, 14.3 | 87, 83 | |
| Git 2.56 | 17.1, 16.8 | 20.5, 19.4 | 129, 127 | 1.1 GB so far |
| Git 2.56, with the writer | 16.9, 17.8 | 20.1, 19.7 | 123, 118 | |

The writer costs a tenth. But the target was 3 times Git at p50 and 5 times at p99, and the result is 1.2 to 1.3 and 1.4 to 1.5.

**A wrong guess** was that the agents ended together because of `syncfs`. They still do: 76 CPU-seconds on 8 cores are 9.5 of the 12.7 s, and
the scheduler shares them evenly. The target needs about 0.3 CPU-seconds for an agent, not 0.76. The profile is flat:

| Part of `weir`'s samples | Share |
|---|---|
| `fsync` and `sync_file_range` | 20% |
| Applying, hashing and storing blobs | 16% |
| Writing files, without their writeback | 12% |
| History: every changed tree of the merge, also outside the profile | 10% |
| First touches of pages, within these and other parts | 17% |

Not tried: one `syncfs` that the agents of a host share, and admitting only as many syncs as there are cores, which would halve p50 and leave p99.

Release 0.1.0 was not in that series. On a loaded machine, 24 agents on 4 cores had a p50 of 1.8 and 2.1 s, against 2.2 and 1.8 s for 0.1.0. Their
processes used 5.6 and 6.5 CPU-seconds against 3.7 and 4.0, partly for writeback that kernel threads did before. Among agents alone, it gains nothing.

## A second attempt
A script repeated the storm on the same 100 workspaces with warm caches, on one 8-core VM. Each row is one run unless two are listed.
Git took 16.9 s at p50 and 19.1 s at p99 there.

| Variant | p50 s | p99 s | CPU-seconds | Write requests |
|---|---|---|---|---|
| As above: each agent takes the others for foreign writers | 10.5 | 10.8 | 62 | 278,000 |
| 2 `fsync` threads in place of 32 | 10.2 | 10.3 | 62 | 275,000 |
| That, and no `sync_file_range` while writing | 7.4 | 8.5 | 51 | 285,000 |
| Always `syncfs`, also in the background | 7.5 | 7.6 | 42 | 110,000 |
| **`syncfs` only at the end** | 7.1, 6.6 | 7.3, 6.7 | 38, 38 | 117,000 |
| That, with 2 download threads in place of 8 | 6.8, 7.2 | 7.0, 7.3 | 36, 37 | 110,000 |
| **And a sync's last pack leaves the page cache** | 5.6, 6.6 | 5.7, 6.8 | 33, 38 | 110,000 |
| **And a queue of two syncs for each core** | 4.0, 3.6 | 4.5, 4.9 | 30, 35 | 116,000 |
| A queue of one for each core | 3.2, 4.7 | 5.2, 6.0 | 37, 38 | 117,000 |
| No queue, but the script runs 16 at a time | 3.6 | 5.5 | 32 | 116,000 |

Two later runs with the queue took 7.1 and 6.3 s at p50, and 10.8 and 6.8 s at p99, with the same CPU time. Their syncs waited a second for the server, for a cause that is unconfirmed.

**The flat profile had misled.** Most of the loss was `sync_file_range` in hundreds of threads, which fought over the block layer's writeback throttle. The disk takes about 35,000
requests a second, so 110,000 files need 3 s whatever the method. With a fair scheduler all agents computed for 4 s and then all waited for those 3 s. The queue makes the two overlap, and
reuses memory: a first run without it spent 15 CPU-seconds on first touches. Git's p50 would gain from running 16 at a time too; that was not measured.

**How the agents find each other.** They have different users, homes and host stores, and a lock file in `/tmp` would let anyone block them. Read locks on byte ranges of the file system's top directory
need no permission, vanish with the process, and can be listed with `F_OFD_GETLK`. They are hints only: a sync never takes another's word that its files are durable, and waits for at most 30 s.
It waits only while the run queue is longer than the number of cores, so syncs that wait for a slow link hold nobody up.

**A mistake.** The first rule tolerated 64 KiB of foreign data for each file of every concurrent checkout, as if they shared one `syncfs`. The kernel runs those calls one after
another. Beside a `dd` that kept rewriting 2 GiB, each call wrote it again: 183 GB in all, and a p99 of 58 s. Now a checkout announces only the bytes that it has written, and for 2 s.
A writer that rewrites a few hundred megabytes without pause can still pass for the agents.

### Result
`bench/run fleet`, with new workspaces and servers for each run, and the sides alternating:

| | p50 s | p99 s | CPU-seconds |
|---|---|---|---|
| Weir | 9.6, 9.3, 8.7 | 9.7, 9.4, 8.8 | 65, 62, 60 |
| Git | 20.2, 17.9, 22.0 | 23.0, 20.9, 24.6 | 138, 141, 144 |
| Weir, with the writer | 7.0, 8.0 | 11.4, 12.6 | 77, 83 |
| Git, with the writer | 28.5, 22.6 | 34.9, 31.2 | 180, 166 |

The targets are still missed, and **the script above had flattered the change**. These runs take 25 CPU-seconds more, and 60 on 8 cores are 7.5 s. They were not profiled; a profile of the script's
first run, with memory that the host had taken back, had 27% in first touches. And the agents again end together, after 4 s in `syncfs`, while beside the writer, where each
syncs its own files, p50 is lower. The likely cause is that the kernel's one writeback thread starves while the queue keeps every core busy. The next thing to try is
`fsync` on few threads without `sync_file_range` whenever the queue is in use.

## The queue and the announcements are gone
Any local user could take the same range locks, and delay every sync by 30 s. So each mechanism was measured by itself, with switches in one binary: 24 agents with `team-`
profiles of a `storm` preset of 2,000 commits, forced syncs on 4 cores, ext4 on a loop device. Other work kept the machine's load average at 70 to 95, and its dirty
data in gigabytes, so the method of the flush was set by a switch: `syncfs` is the best that announcements can achieve. Three alternating runs:

| Variant | p50 s | Slowest s | CPU-seconds |
|---|---|---|---|
| Queue, `syncfs` | 1.41, 1.57, 1.30 | 1.96, 2.10, 1.84 | 3.6, 3.9, 3.9 |
| **No queue, `syncfs`** | 1.81, 2.33, 1.56 | 1.85, 2.39, 1.58 | 4.0, 4.3, 3.4 |
| Queue, `fsync` for each file | 1.82, 2.07, 1.85 | 2.61, 2.91, 2.61 | 5.3, 5.7, 5.4 |
| No queue, `fsync` | 2.72, 2.81, 1.78 | 2.76, 3.24, 2.37 | 5.0, 6.0, 4.8 |
| The same on 4 threads in place of 32 | 2.81, 2.32, 2.12 | 3.03, 2.62, 2.36 | 5.6, 4.9, 4.8 |

**The queue** takes 17 to 33% off the median and nothing off the slowest agent, for which a build waits. It was deleted; commit `789597e` has it.

**`syncfs`** takes 26 to 33% off the slowest, so its choice had to survive without the locks. A checkout now reads the machine's dirty bytes before its download too, and uses `syncfs` if
either reading is low. Agents that start together all see a clean machine, and a build that was already writing shows in both readings. An agent that starts late takes the others for foreign writers,
which costs it the difference above. How often that happens was not measured, since the machine was never clean.

## Against 0.1.0 on one idle machine
32 agents with `team-` profiles, on 32 cores and ext4 without a journal. In `bench/run fleet`, the slowest agent took 1.55, 1.31 and 1.66 s, against 1.43, 1.40 and 1.39 s for
0.1.0. Everything before the flush was 0.15 s faster, and the flush took 0.87 to 1.22 s against 0.76. A script then repeated the storm on the same workspaces and servers, with
switches in one binary, and the variants in turn:

| Variant | Slowest agent, s | Write requests | CPU-seconds |
|---|---|---|---|
| 0.1.0 | 1.14, 1.12, 1.13, 1.15 | 45,900 | 11.2 |
| As it was | 1.01, 1.35, 1.24, 1.11 | 46,100 | 11.4 |
| Whole files, in place of their changed pages | 1.13, 1.20, 1.11, 1.15 | 43,600 | 11.0 |
| `sync_file_range` after each file, then `syncfs` | 1.27, 1.39, 1.28, 1.33 | 44,600 | 21.2 |
| `fsync` for each file, on 4 threads | 1.44, 1.40, 1.53, 1.43 | 91,100 | 13.7 |
| Both `sync_file_range` and that | 1.95, 2.08, 2.09, 1.99 | 90,100 | 37.9 |
| `--force --no-flush` | 0.50, 0.51, 0.56, 0.48 | 5,800 until the commands ended | 10.4 |

**A wrong guess** was that the kernel's one writeback thread was the limit, and that 32 processes would submit faster. They only contend.

In the second row a median of 1.5 agents chose `fsync` for each file: they reached their checkouts late, and took the others' files for a foreign writer. So a sync now also
reads the dirty bytes before it fetches its history.

With that, the two releases alternated in `bench/run fleet --agents 32 --profiles team-` on an idle machine. The ranges overlap, so it is as fast as 0.1.0 and not measurably faster.
The host kept the machine's processors waiting in the third and fourth pairs. Six more runs of this build on another idle machine took 1.11 to 1.51 s.

| | Slowest agent, s | The machine's CPU-seconds for each agent |
|---|---|---|
| 0.1.0 | 1.57, 1.32, 2.03, 1.57 | 0.57, 0.49, 0.59, 0.56 |
| This build | 1.47, 1.73, 1.67, 1.37 | 0.47, 0.47, 0.46, 0.43 |

## Choosing by write requests
The rule of 64 KiB compared times on an idle disk. A shared disk is bound by requests, and any build, or the storm itself, exceeded the 80 MB that it allowed a sync of 1,300 files.

48 agents with 1,300 changed files of 12 KB each started 30 ms apart, on 4 cores and ext4 without a journal on a loop device with direct I/O. The requests are that device's. Other work kept the load average above 400,
so trust the counts over the seconds. The *backlog* is 1,000 MiB written once before the start, and the *writer* rewrites 1,000 MiB without pause.

| Load | Method | Write requests, thousands | Slowest agent, s | CPU-seconds | Written GB |
|---|---|---|---|---|---|
| None on this disk | 64 KiB a file: all 48 use `fsync` | 134 | 9.1 | 11.1 | 0.6 |
| | Always `syncfs` | 63 | 3.8 | 5.6 | 0.6 |
| Backlog | 64 KiB a file | 132, 132, 132 | 8.0, 12.3, 12.3 | 9.8, 10.9, 10.4 | 0.6 |
| | Always `syncfs` | 64 | 4.8 | 5.4 | 1.6 |
| | Turns, with a timeout of 2.6 s; of 10 s | 123; 64 | 8.4; 4.1 | 9.0; 6.1 | 1.6 |
| | **1 MiB a file** | 63, 63 | 5.2, 6.7 | 5.0, 4.9 | 1.6 |
| Writer | 64 KiB a file | 132, 133, 132 | 12.6, 14.8, 17.4 | 11.0, 10.6, 11.2 | 0.6 |
| | Always `syncfs` | 69 | 6.2 | 5.1 | 9.3 |
| | Turns, with a timeout of 10 s | 129 | 14.4 | 11.7 | 20.6 |
| | **1 MiB a file** | 74, 66 | 9.4, 7.4 | 5.6, 5.2 | 6.4, 6.2 |

In the first row the dirty data was on another file system: `/proc/meminfo` counts the whole machine. An `fsync` adds 1.1 requests to each file, and the backlog added 1,030 requests, or one for each MiB.
So `syncfs` is now used up to 1 MiB of foreign data for each changed file. That halves the requests and the CPU time.

**A wrong guess** was that agents had to take turns, by a lock on the file system's root, so that a writer's data would not be written once for each agent. Each turn then wrote it twice, and most agents timed out and paid for `fsync` too.
The calls that ran at once wrote it 9 times, and not 48. A `syncfs` in a child process that is abandoned at a deadline was not built, since the abandoned calls would go on using the disk.

**The cost** falls on a sync that is alone: with the backlog it took 1.08 and 0.85 s, against 0.70 and 0.57 s. So the allowance stops at 2 GiB, or at the old 64 KiB a file if that is more.
The writer of 2 GiB that once caused 58 s is above the allowance of 1,300 files. One that is within it, and much faster than the disk, may still do the like; that was not reproduced.
