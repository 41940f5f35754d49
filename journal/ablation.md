# Turning off one optimisation at a time

## Problem

Some optimisations had been added together with others, or from a profile alone, so nobody knew their own gain. Each is code that a
reader must understand. A search of this journal for the caches, prefetches, kernel hints and fast paths of `src/` left nine
with no figure of their own. The only build switch, `WEIR_STATIC_OPENSSL`, has one ([start-up-time.md](start-up-time.md)).

## Method

Commit `a6cba58` turns off the one that the variable `ABLATE` names, and has the benchmark
`bench/run ablation`. Each ran on a load that it was made for, on an idle 32-core machine with tmpfs, in turn with the unchanged
program. Every run is listed. The storms use the `storm` preset with seed 31, 50,000 files and 5,000 commits, fresh servers and light clients.

## Results

| Optimisation | Load and metric | With | Without | Decision |
|---|---|---|---|---|
| Cache of encoded ref lists | 20 lists of 200,000 refs; server CPU s | 0.26, 0.25, 0.19 | 1.44, 1.45, 1.59 | Kept |
| Cache of a tree's blob sizes | 4 virtual clones; server CPU s | 0.131, 0.141, 0.140 | 0.144, 0.147, 0.164 | Kept: 7%, and it grows with the tree |
| Huge pages for the index's records | 10-file sync in 1 million files; ms | 242, 234, 229, 246, 257 | 252, 269, 247, 261, 290 | Kept: 7%, in each pair |
| Huge pages for a clone's pack index and commit-graph | Clone of 300,000 commits; CPU s | 9.29, 9.40, 9.26, 9.24, 9.27 | 9.54, 9.28, 9.15, 9.28, 9.44 | **Deleted** |
| Skipping equal tree entries with `memcmp` | `hydrate --history --dry-run` of 100,000 commits; CPU s | 39.3, 39.0, 40.4 | 41.4, 38.2, 39.6 | |
| | Rebuilding the history index of 30,000 commits, in directories of 300 files; CPU s, on the busy machine | 3.6 to 3.9 | 4.8 to 6.1 | Kept |
| No index of the base for a change of up to 48 bytes | Storm of 100 sparse clients; server CPU s | 1.96, 1.96, 1.86 | 1.90, 2.00, 1.87 | **Deleted** |
| No compression of the deltas of incompressible blobs | Storm of 10 whole trees, 1 GiB of mostly art; server CPU s | 2.55, 2.38, 2.32 | 2.41, 2.36, 2.57 | **Deleted** |
| Cache of directory diffs | Storm of 100 sparse clients; server CPU s | 1.96, 1.96, 1.86 | 1.98, 2.05, 1.81 | Open |
| | Storm of 10 whole trees | 1.84, 2.20, 1.86 | 2.14, 2.10, 1.91 | |
| | Storm of 200 whole trees, on the busy machine | 24.8, 26.8, 21.6 | 32.9, 29.8, 21.3 | |
| Building a merge's records before the clients ask | Storm of 100 sparse clients; p99 s | 0.98, 0.99, 0.98 | 0.96, 1.05, 1.01 | [Below](#the-slice-warmer) |
| | Storm of 10 whole trees, servers on 6 cores; p99 s | 0.54, 0.65, 0.60 | 0.63, 0.63, 0.59 | |

I deleted the `memcmp` loop after the first of its two loads, which was wrong. The history index had just begun to use the same tree
diff, and the generator's directories are too small to show the loop's gain. A review measured the second load, and the loop is back.

## The two open cases

Neither showed a gain above the noise, and both stayed at first, because these loads cannot show what they are for.

- The diff cache saves work for each client. With 100 clients, building the records once hides that; with 200 whole trees it
  seems to save a tenth, but the load of that machine varied more.
- The records are built early so that this overlaps the copying of a push to other machines, and so that an edge fetches the
  merge before its clients ask. Here the copy takes no time and there was no edge. It can save at most the 3.5 CPU-seconds of
  [slices.md](slices.md#what-is-left), over all cores of the servers. If a run on separate machines shows no gain,
  `server/native/slice_cache_warmer.*` should go.

The mount's small caches and the batching of submits were not turned off.

## Six mechanisms whose gain was not shown

A review of release 0.2.0 named these.

| Mechanism | Its own gain | Verdict |
|---|---|---|
| `SyncTicket`, the queue of syncs | 17 to 33% of the median agent's time, and none of the slowest's ([runs](file-flush.md#the-queue-and-the-announcements-are-gone)) | **Deleted** |
| `FlushAnnouncement` | It only chose `syncfs`, which two readings of the dirty bytes now do (the same runs) | **Deleted** |
| `shared_range_lock` | None: it served those two, and let any user delay a sync | **Deleted** |
| Reflink sharing | Five clones of a 200 MiB file on XFS take 402 MiB in place of 1,202 ([runs](host-store.md#reflinks)) | Kept |
| `content_arena` | A fifth of a sync's CPU time, and up to a third of its memory ([below](#the-content-arena)) | Kept |
| The slice warmer: a voter, for a large branch | The syncs to its merge find every record built ([below](#the-slice-warmer)) | Kept |
| The same, for each move of the default branch | A loss in a storm | **Deleted** |
| The same, on an edge | The syncs need no fill, by a count in `test_native_protocol.py`. It was not timed behind a slow link | Kept |

The new runs used an environment variable in one binary, tmpfs, and the `storm` preset with 2,000 commits, whose merge changes 40,000 files. The
variants alternated. Other work kept the load average at 15 to 73, so trust the counts and CPU times more than the wall times. Every workspace was verified.

### The content arena

One sync across the merge on 4 cores, six runs each, with the arena's capacity at 256 MiB or 0:

| Workspace | CPU-seconds with | Without | Peak MiB with | Without |
|---|---|---|---|---|
| `team-00` | 0.15 to 0.18 | 0.19 to 0.22 | 43 to 44 | 56 to 57 |
| The whole tree | 3.4 to 4.0 | 4.5 to 5.2 | 645 to 671 | 1,013 to 1,032 |

That agrees with [the earlier runs on ext4](file-writes.md).

### The slice warmer

Three fresh voters and all agents shared 8 cores. The agents synced at once after the merge's push, or *late*, once the servers were idle. Each cell has three
runs as with / without. "In the syncs" is from the start of the first sync to the end of the last, and "in all" includes the pushes.

| Turned off | Agents | Records built in the syncs, thousands | Server CPU-seconds in the syncs | In all | Slowest sync, s |
|---|---|---|---|---|---|
| Branch | 12 with profiles, at once | 0 / 42 to 44 | 0.23 to 0.26 / 3.2 to 4.1 | 15.1 to 16.4 / 9.3 to 12.1 | 0.40, 0.50, 0.79 / 0.87, 1.64, 1.22 |
| Move | The same | 43 to 46 / 11 | 3.3 to 4.1 / 1.3 to 1.4 | 9.4 to 11.1 / 7.5 to 8.3 | 0.88, 1.49, 1.52 / 0.69, 0.68, 1.21 |
| Move | 64 with all 32 profiles, at once | 65 to 69 / 41 to 42 | 5.4 to 6.6 / 4.0 to 4.5 | 12.0 to 13.8 / 10.7 to 11.4 | 3.79, 2.81, 2.86 / 2.77, 2.99, 2.53 |
| Move | One whole tree, at once | 40 / 40 | 3.5 to 3.8 / 3.4 to 3.8 | 10.7 to 10.8 / 10.0 to 10.9 | 1.86, 1.77, 1.36 / 2.28, 2.06, 1.59 |
| Move | 12 with profiles, late | 7 to 8 / 11 | 0.7 to 0.8 / 0.9 to 1.1 | 10.2 to 10.7 / 7.1 to 8.1 | 0.44, 0.78, 0.92 / 0.53, 1.48, 1.10 |
| Move | 64, late | 27 to 28 / 40 to 41 | 2.6 to 3.1 / 3.7 to 4.0 | 12.3 to 14.4 / 10.4 to 11.6 | 2.51, 3.21, 2.52 / 2.70, 3.31, 2.40 |
| Move | One whole tree, late | 0 to 0.5 / 40 | 0.2 / 3.1 to 3.4 | 10.9 to 11.0 / 10.0 to 10.7 | 1.74, 1.44, 1.17 / 2.02, 1.98, 1.79 |
| Move | 12, late, after 200 small pushes in place of the merge | 0.1 to 0.2 / 0.2 | 0.11 to 0.13 / 0.10 to 0.13 | 3.1 to 3.4 / 2.7 to 3.3 | 0.20, 0.32, 0.27 / 0.21, 0.29, 0.44 |
| Move, also on an edge | 12, late, cloned from one edge on loopback | 4 to 6 / 11 | 0.5 to 0.7 / 1.0 to 1.3 | 10.7 to 12.4 / 7.3 to 9.1 | 0.48, 1.06, 1.07 / 0.65, 0.80, 0.46 |

**Preparing a branch** pays. Its "without" still prepared the move, but it also beats the second row's "without", which prepares nothing: 0.26 against 1.4 CPU-seconds
in the syncs. It costs about 8 CPU-seconds more in all, since each voter builds every record, and all of that is before the merge.

**Preparing a move** dates from when every sync sent each slice to its owner. A small sync now [stays with one node](one-connection.md), so two thirds of what a voter
prepared was not what its clients asked for, and it was built while they waited: 60% more records in the storm of 64. I had expected no effect there, not a loss.
It did help the first whole-tree sync, by 0.2 to 0.6 s, and late syncs by a quarter of the servers' CPU time. That does not pay for a slower storm, so voters no
longer do it. Commit `36c94df6` has it. Nothing here ran on separate machines.
