# The push of a 40,000-file merge

## Problem

Every agent of a storm waits for the merge's push. In release 0.2.0 it took 2.6 s with `git push` and 5.3 s with `weir push`, over loopback.
The goal was half of each, with no delay for small pushes. The profiles showed four causes:

- One thread inflated all 249 MB of Git's pack with zlib, only to find where each entry ends: 70% of the wall time.
- Receiving, verifying, writing and replicating followed each other, and the push was one segment.
- `weir push` handed each object to another thread and back: a quarter of its CPU time.
- `weir push` sends thin deltas, 87 MB, and the server compresses each result whole.

## Design

| Change | How |
|---|---|
| The scan uses libdeflate | An entry of up to 4 MiB is inflated in one call. libdeflate accepts some streams that zlib, and so Git, refuses, and entries are stored as they arrive. The two passes therefore swapped libraries: the parallel one now uses zlib |
| Batches | Past the first 2 MiB, whole delta families of blobs are verified and written in batches while the rest arrives. A blob names no other object, so a batch needs nothing that follows. Trees and commits still wait for the end |
| Early segments | A segment is replicated when it is complete. It ends at three times the bytes that are expected to follow, down to 16 MiB, so the last one is small. Compaction leaves such a series alone, but would merge equal segments of 32 MiB again |
| Tasks of 2 MiB in `weir push` | It also sends each delta family contiguously, with offset deltas |

A pack below 2 MiB takes the old path and starts no thread. A delta whose base is in an earlier batch is stored whole, and Git may send the
versions of a file far apart, so a pack with more than 32 commits is not batched.

## Results

`bench/run large-push` on an idle 32-core AMD EPYC, three voters over loopback, a new cluster for each sample. Three runs, alternating with 0.2.0.
Seconds, in the order of the runs.

| | `git push` | `weir push` |
|---|---|---|
| Release 0.2.0 | 2.59, 2.58, 2.57 | 5.60, 5.28, 5.27 |
| **All changes** | **1.99, 1.95, 1.85** | **1.70, 1.66, 1.53** |
| Without batches | 1.94, 2.39, 1.93 | 2.27, 2.18, 2.21 |
| Without batches, and scanning with zlib | 2.54, 2.56, 2.63 | |
| Without early segments | 2.20, 2.09, 1.98 | |
| With one object for each task | | 3.82, 3.91, 3.87 |
| With level 1 on the server (not adopted) | | 1.45, 1.64, 1.41 |
| 0.2.0, with the client and the voters on 8 cores | 3.06, 3.23, 2.70 | 6.67, 6.39, 5.78 |
| All changes, on those 8 cores | 2.15, 2.05, 2.02 | 2.99, 2.91, 2.85 |

By itself, the scan gains 0.6 s for Git. The tasks gain 2.2 s and 3 CPU-seconds for `weir push`, and the batches 0.55 s. For Git the batches gain
nothing that these runs can show, and cost 0.15 s without early segments: Git produces its pack more slowly than the server takes it. The stored
bytes are 246.3 MB in every row but level 1.

| One-file pushes to the same voter meanwhile, ms | Median | Slowest of each run |
|---|---|---|
| Beside `git push`, 0.2.0 | 41 to 43 | 65, 72, 60 |
| Now | 44 to 51 | 69, 62, 68 |
| Beside `weir push`, 0.2.0 | 41 to 47 | 81, 68, 66 |
| Now | 41 to 46 | 89, 109, 156 |

The slowest small push beside `weir push` is up to 90 ms slower. The same CPU time and writes now fall into a third of the time; which of the two delays it was not examined.

## `git push` misses the goal: the rest is Git

Half of 0.2.0's time is 1.29 s. On a busy machine, `git pack-objects` alone took 1.26 s for this push: 0.23 to enumerate, 0.16 to search for deltas, and
0.77 to write. `git push` to a server that discards the request took 1.54, 1.63 and 1.76 s, and to Weir 1.98 s; the first took 1.51, 1.51 and 1.71 s at a load of 15. So no server can reach the goal, and
this one is about 0.4 s from the limit, in which it checks the trees, syncs the last segment on a majority and commits.

## Not adopted

| Option | Why not |
|---|---|
| Level 1 for the results of thin deltas | It gains 0.2 s and 5.7 of 19.9 CPU-seconds once, but stores 4.4% more, which every clone then downloads |
| Let Git send a thin pack | 94 MB in place of 248, but `git pack-objects --thin` took 9.2 s on the busy machine, 6.9 of them in the delta search. A partial clone would also download each base |
| Store thin deltas as they are | Emulated, it gained 1 s of 3.7 before there were batches. A segment would depend on others, which affects collection and repair |
| Send the pack of `weir push` while it is written | Not built. The request is kept in a file so that it can be repeated on another voter |
