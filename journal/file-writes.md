# Writing 40,000 files

This is the first design. [agent-cost.md](agent-cost.md) supersedes its handling of blobs, and [file-flush.md](file-flush.md) its wait for the disk.

## Problem
In the first version, a sync that changes 40,000 of 100,000 files (500 MB) cost 5.9 CPU-seconds on tmpfs.
`perf` put 11% in `unlinkat`, 8% in `openat`, 10% in `write`, 9% in pack index lookups, and 12% (with some
of those lookups) in reading each blob back from the pack that had just been written. On journalled ext4,
waiting for the disk took more than all other phases together.

## Method
One `weir sync` of the `storm` preset from a fresh clone. The variants were one binary with temporary
switches, run in turn three times each. The machine had 32 cores and a load average of 45 to 460, so CPU
time is the figure to trust. ext4 was on a loop device. The server sent whole blobs, not yet deltas.
Each cell is the median (range). Commit `e54cc70` has the first variant.

## Each change by itself
| Variant | tmpfs, user + system s | ext4, user + system s | Peak RSS |
|---|---|---|---|
| Unlink and create; inflate twice | 5.9 (5.2 to 6.0) | 9.4 (8.1 to 9.7) | 470 MB |
| **Overwrite in place** | 5.0 (4.6 to 5.1) | 6.5 (6.4 to 6.6) | 470 MB |
| Keep all blobs in huge pages | 6.8 (6.1 to 7.2) | not run | 860 MB |
| In place, and all blobs in huge pages | 6.2 (5.2 to 6.4) | not run | 860 MB |
| In place, and all blobs in ordinary pages | 4.1 (3.8 to 4.2), against 4.9 in the same series | 7.3 (6.5 to 7.5) | 870 MB |

**In place** gains 15% on tmpfs and 31% on ext4. Done naively it is wrong: a running program, a mapped
asset, a script that a shell is reading and a second hard link would all see the new bytes. A write lease
(`F_SETLEASE`) succeeds only if nobody has the file open or mapped, and blocks those who come later, so
no process can tell the difference. Without the lease the file is replaced. The price is in recovery:
a torn file can now mix old and new sectors (client-crash-safety.md).

**Keeping blobs in memory** saves one second of user time and pays for it in page faults. The guess was
that huge pages would make those free. They were the worst variant, by two seconds of system time,
probably because this VM returns free huge pages to its host. Ordinary pages gained 15% on tmpfs and lost
12% on ext4. The kept form is a compromise that was not measured by itself: only blobs up to 64 KiB, whose
lookups cost most for each byte, and at most 256 MiB.

The arena was later turned off by itself, for the merge of a `storm` preset on ext4. With it, three alternating runs took 5.6, 14.0 and 7.8 CPU-seconds
and 750 to 790 MB. Without it they took 6.6, 17.1 and 10.5, and about 1,100 MB, since each delta is then applied to a base from its pack. The load average was 55 to 90, and wall times were equal. It stays.

## Waiting for the disk
Git does not sync working-tree files. Weir does, before it replaces the index, because a file rewritten in
place can come back from a power loss with its new size and time and its old content, which Git would call
clean. On ext4 with direct I/O to the loop file, `files` + `flush` in ms, sorted:

| Variant | Runs | System s |
|---|---|---|
| One `syncfs` at the end | 1,360; 1,550; 1,900 | 2.4 to 5.8 |
| `sync_file_range` after each file | 1,420; 2,230; 4,150 | 4.6 to 8.9 |
| **`syncfs` also in the background while writing** | 1,070; 1,680; 2,190 | 2.5 to 4.1 |

The load changed within this series. In its quietest runs the background `syncfs` gained 0.3 s; in the
loaded ones it did not. Starting writeback for each file only moves the wait into the writers.

Up to 128 changes are synced file by file instead, since `syncfs` also waits for every other process's
data, such as a build's output. That threshold was not tuned.

## Reasoned about only
| Option | Why not |
|---|---|
| Write to a staging directory during the download, then rename | A rename across directories takes one lock for the whole file system, which all agents of a host would share |
| Do not wait; after a reboot, let the next `weir` command check the files | It would save the whole flush, but builds between the reboot and that command could read stale files |
| Merge packs after every fetch with one threshold | A large sync adds several packs of tens of megabytes, so every few syncs would rewrite them. They now wait for 128 |

## Distance to the limit
The limit derived for these bytes is 4.4 CPU-seconds with unlink and create, and 0.5 s of wall time. With
deltas, which add a base to inflate and to store, the sync now takes 0.9 s on tmpfs under load: 0.1 s to
plan, 0.35 s for blobs, 0.06 s to inspect, 0.12 s for files and 0.03 s for the index. No function has
more than 11% of the profile. On ext4 the disk sets the limit.
