# What an agent adds to the floor

## Problem
In [the full storm](storm-table.md) the agents' own cores bind: 7.6 to 8.7 CPU-seconds each, against the floor's 5.0. Each storm was slower than the one before, and a lone agent's cores were idle for 27% of the time.

## Method
One agent on two cores, one voter on loopback without TLS, `sync --force --clean`, and ext4 without a journal on a loop device in memory. `full` is the preset. "Art" is the preset `art` with 12,000 files, and "2 GiB" is `art-4gb` with 200 files and a file of that size, which the merge rewrites completely.
CPU time is the process's, without the kernel's writeback. The machine's load was 80 to 180 on 32 cores, and equal runs differ by up to a fifth, so trust the counts, bytes and profiles more than small differences of time.
The process saw a `/proc/meminfo` without the other programs' 5 GB of dirty data. With the real one it [syncs each file](file-flush.md), which adds 1.4 CPU-seconds. None of these changes was measured alone on real VMs.

## What accumulates
| After each merge of `full` | Growth | Cost | Now |
|---|---|---|---|
| Pieces in the host store, without peers | 90 MB, for ten minutes. An agent's clone left the chunks of all its large files until the next sync | 701 MB beside a tree of 645 MB after eight merges | The last running checkout trims them to a quarter of its tree: 140 MB after each of eight merges |
| Trees in `.git` | 2 to 3 MB and two packs, without a limit. Under `tree:0` no automatic eviction ran, of blobs either | 1% of the samples for lookups in 30 packs | The eviction runs, and takes old trees too: 24 MB fell to 9 |
| Files that a forced sync must hash, after an unforced one | Every directory that the unforced sync changed loses its exact stamp, and without blobs no size proves a file | `plan` took 1.0 to 2.3 s in place of 0.13 | Only the files that stay are hashed. The stamp is still lost |
| Commits, and lines of `shallow` | 60 bytes of each request for a commit that is not connected | | Unchanged |

**None of this explains the storms.** With only forced syncs, five successive merges took 2.22, 2.25, 2.20, 2.30 and 2.19 CPU-seconds. On two real VMs, four storms took 48, 50, 58 and 56 s while the host stores stayed at 90 MB and 99% of the files had one extent.
Only the pass grew there, in `pread` and `ftruncate`. The cause is still unknown.

Old trees stay while the workspace has a commit or tree that was made there. Git accepts an absent object only if an object in a promisor pack names it, so evicting the base's trees would make `git gc` fail on a job's commit in the reflog.

## Changes
| Change, by itself | Before | After |
|---|---|---|
| A forced sync plans first, and compares only the files that stay. It plans again if one of those is edited | 171,000 `fstatat` calls, 245 ms of a profile; `plan` 0.10 to 0.15 s | 137 ms; 0.07 to 0.10 s |
| An uncached base is opened once, under its lease, for its read-ahead and its rewrite | `openat` and `close` 479 and 219 ms, in a profile that also opened each file to sync it | 225 and 136 ms. The whole sync, with the row above: 2.64, 2.95, 2.67 against 2.73, 2.70, 2.64 CPU-s, which is within the noise |
| Long blobs share at most four sets of buffers, and near nodes get at most eight downloads | Art: 242 to 270 MB resident; 363 to 366 MB with 16 cores reported | 254 to 261; 318 to 330 MB |
| A long response is paused until its reader has a buffer | Art: 59,000 page faults, 254 to 261 MB; 318 to 330 MB with 16 cores reported | 44,000 and 200 MB; 255 MB |
| Pieces are trimmed beside the pass, and not after it | Art: up to 0.47 s after the flush | At most 0.04 s |
| A large file's chunks are not stored as pieces unless another workspace uses the host store | 2 GiB: 5.4, 5.5, 5.9 CPU-s; 4.3 GB written | 4.0, 4.5, 4.3 CPU-s; 2.15 GB |
| The replaced file's pages are dropped as the new file grows | The row above; `files` 0.76 to 0.90 s | 4.2, 3.9, 4.1 CPU-s; 0.56 to 0.73 s. It should matter more where both files do not fit into memory, which was not measured |
| Uncached bases are read during the download, while a core is idle | Through a relay of 50 MB/s, with an idle load reported: 4.04, 4.56, 4.02 s; 2.8, 2.7, 3.2 CPU-s | 3.40, 3.48, 3.47 s; 3.1, 3.2, 3.4 CPU-s. A cached tree is unchanged |
| Large files get their names, and the old ones are removed, beside the pass | Art: `files` 0.44, 0.40, 0.40, 0.43 s | 0.38, 0.36, 0.39, 0.36 s |
| The download's freed buffers are returned before the pass | The whole preset `art`: 286 to 295 MB resident; 392 MB with 16 cores reported | 215 MB; about 265 MB, sampled every 80 ms |

The whole preset `art` (3.0 GB of files, 1.5 GB received) then took 6.5 CPU-seconds and wrote 3.4 GB. A 4 GB file and a 12 GB merge were not run, for lack of disk space. The 2 GiB file is resident with 103 MB.

On two real VMs with 15 agents each, one storm took 45 s and 5.65 CPU-seconds for each agent, against the floor's 38.5 s and 4.49. That build had the first five rows, and [the hosts' new transfer](swarm.md).
The first two rows matter more than these numbers show where memory is short. In a profile of a real VM with 15 agents, the inodes were evicted between the scan, the inspection and the pass, so each of the three loaded them from the disk:
the scan took 0.13 to 0.16 CPU-seconds, and the second open and close 0.25.

## The single pass in default workspaces
Commit 5a31e15d is a prototype for timing. It stages the download, syncs the spool as a redo log, and then applies, hashes, writes and packs each blob in one pass. It lacks the replay, and the sharing of packs. An unforced sync of `full`, alternately:

| | Two passes | One pass |
|---|---|---|
| CPU-s, cached | 2.74, 2.59, 2.73 | 2.48, 2.65, 2.49 |
| CPU-s, not cached | 3.41, 3.30, 4.09 | 3.36, 3.11, 3.38 |
| From the last byte to the end, s, cached | 1.2 to 1.4 | 2.1 to 2.2 |
| Written MB | 903 | 1,005 |
| Resident MB | 334 to 358 | 176 to 183 |

**Two passes stay.** One pass saves 6% of the CPU time. But hashing and packing no longer overlap the download, so on any link slower than loopback the sync ends up to 0.9 s later, with Git's index locked for longer.
It also writes the download a second time, and a full disk or a wrong delta would be found only after files have changed. The single pass should win where 15 such workspaces share 8 GB, since the second pass then reads the disk again; `--agent` is for that.
With the changes to the buffers, two passes are resident with 308 MB, of which 96 are the kept deltas.

## Not regressions
[`git add` and the clone of tiny files](against-0.5.0.md) were repeated in five alternating pairs, on tmpfs, in CPU time. The two releases write an index of the same size, as many packs and the same configuration.

| | 0.5.0 | New |
|---|---|---|
| `git add` of 200 files, ms | 116, 97, 141, 127, 123 | 122, 122, 101, 103, 128 |
| Clone of 100,000 files, s | 2.08, 1.97, 2.05, 1.99, 2.17 | 1.84, 1.72, 1.72, 2.01, 1.87 |

## What stands in the way
| Target | Measured | Why |
|---|---|---|
| A lone agent: 1.5 times the floor's CPU time | `bench/run fleet one-agent`, with TLS and cached trees. `full`, one run: 2.52 against 1.28 CPU-s, and 1.75 against 0.94 s. Art, three runs: 1.93 (1.65 to 2.19) against 0.98 (0.75 to 0.98) CPU-s, and 1.37 (1.22 to 1.57) against 1.03 (0.96 to 1.37) s | A cached tree hides nothing behind the disk's cost. Weir also stores the download (0.2 s of art), inspects and leases each file, faults in 130 to 160 MB, and writes a large file to new pages |
| `art`: twice the floor's time | On two real VMs, with only the first five changes: 20.5 against 8.5 s, and 24 against 12 CPU-s | The download took 17 s, while the voters used 44 CPU-seconds. With peers each chunk is written twice: for other hosts, and into its file |
| A profile agent of `studio`: 0.3 CPU-s, 25 MB written | 0.45 CPU-s and 20 MB across the merge; 0.36 and 6.7 MB across one commit | `fstatat` of 57,725 files and `getdents64` take 0.13 s, and opening their directories three times 0.06. Nothing else has 5%. Less needs a change journal, which `--force --clean` would then have to trust |
| No idle core in a lone sync | On loopback, 0.2 of 1.15 s | The rest is the wait for the last byte, before which no file may change |

| Tried or reasoned about | Why not |
|---|---|
| `io_uring` for the read-ahead, as in the floor | Measured: 29,100 read requests in place of 44,000, and the same CPU time (0.75 to 0.89 against 0.85 to 0.88 s) |
| Hash each result during the download, and check only a fast checksum in the pass | The pass would lose the 0.4 CPU-s of SHA-1, or 0.2 s on two cores, for about 0.6 CPU-s more in all |
| Skip the inspection after the download | It is what finds an altered base before any file changes |
| Request the blobs' plan beside the trees | About 0.25 s for a lone agent and nothing where the cores bind. The request's limit needs the number of absent blobs |
| Patch a large file in place where most chunks keep their offsets | It would save three quarters of the writes of such a file. Recovery would have to recognise a torn file of gigabytes without its blob |
