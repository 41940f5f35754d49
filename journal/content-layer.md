# One content layer

## The problem

Real workspaces kept packs in the host store, found by id. Mounts kept responses, found by their request. Peers kept pieces elsewhere, with an evictor of
their own. So a clone downloaded again what a mount had read, four clones of commits that differed in one file downloaded four times, and a mount never got a delta.

## Finding a mount's blobs by id

| Option | Verdict |
|---|---|
| A mount writes packs | The [first design](virtual-reads.md): 16.5 CPU-seconds for the job, against 3.2 |
| An index file for each bundle | Reasoned: a miss would visit thousands |
| **One sparse hash table on disk, with no checksum and no lock for readers** | Chosen. A wrong slot is a miss, because the reader hashes what it gets |

The table is read with `pread`. A mapping would turn a truncated file or a full disk into `SIGBUS`.

**Wrong guess: that opening the table for each operation is cheap.** It made 32,600 `openat` calls in the 10% job, against 6,600 in 0.2.0, and the mount took 2.75 to 3.5
CPU-seconds against 2.1 to 2.4. With files that stay open for a second it takes 3.6 to 3.8 against 3.2 to 3.5, on a machine that was busier by then. The rest was not traced to one cause.

## Downloads that start at once

| Option | Verdict |
|---|---|
| Lock the checkout's key | 0.2.0. Only equal commits and profiles share |
| Lock one byte for each id | Reasoned: the kernel compares each new lock with every other |
| Lock the 32 smallest hashes | Built first. Sets of similar size meet, but a mount's 16 ids almost never meet a clone's 100,000 |
| **A download of 32 ids or more publishes their hashes; a smaller one locks three** | Chosen |

An editor must not wait for a clone. So each process may repeat a part of a running download before it waits. At 1/128, nine mounts repeated 28 MB. At 1/512 it is 2 MB,
in a benchmark whose jobs start sooner.

A clone that found up to half of its blobs in the store still followed the plan, whose slices have all of them. It now asks by id once the store has supplied 1/32.

`bench/run host-store --cases mix`, on one machine: ten clones at depth 1 of ten consecutive commits of `storm`, and a job in each mount. Megabytes:

| Real workspaces | Distinct | 0.2.0, one run | Now, two runs |
|---|---|---|---|
| 0 | 266 | 288 | 297, 297 |
| 1 | 598 | 670 | 634, 634 |
| 5 | 598 | 3,071 | 633, 633 |
| 10 | 598 | 5,970 | 632, 632 |

What remains is 3.5 MB of trees and sizes for each workspace. A slice of trees is found by its request. Slices now hold 4 MiB of content, so nearby
commits share fewer than they did, and ten mounts are at 1.12 times the distinct bytes, against a target of 1.1.

## Large files that are read in turn

The kernel tells a mount of no `open`, so a blob counts as open from its first read until it has been served or is idle. 0.2.0 kept seven, and extracted a hydrated file again
for each megabyte once there were eight. `bench/run virtual many-large`, 100 remote files of 16 MiB, one run each on a busy machine:

| | One after another: CPU-seconds, peak MB | In turn |
|---|---|---|
| Up to 256 readers that divide the read ahead | 13.1, 442 | 19.6, 932 |
| And served batches are freed, buffers are shared, and a sequential miss gets a whole batch | 10.6, 119 | 13.4, 580 |

The three changes were not measured apart. On a 2-core VM with the server beside it, in seconds; 0.2.0 ran once, after the others:

| Files | One after another | In turn | 0.2.0 |
|---|---|---|---|
| Remote | 11.9, 12.3, 9.8 | 10.1, 9.6, 8.0 | 12.8 and 21.4 |
| Hydrated | 6.1, 8.8, 4.1 | 8.5, 11.2, 8.6 | 5.3 and 146.9 |

**Hydrated files miss the target of 1.2**, at 1.3 to 2.1. All 100 extracted copies exist at once, which is the likely cause. Reading chunks straight from the pack would avoid the copies, and was not built.

One file of 2 GB took 8.1, 7.4 and 6.7 s, against 8.4, 6.5 and 6.1 s for 0.2.0, in alternating runs.

## A mount's memory

`bench/run virtual long-life`: 20,000 files, ten changed by each sync. Anonymous memory went from 50 MB after 300 syncs to 121 MB after 3,000. Every cache had a bound, but the
bounds added up to 90 MB, and filled with the trees of earlier syncs. They are now emptied when such trees are the majority.

It then still went from 37 to 87 MB in 5,000 syncs. heaptrack showed only trees and the nodes of files, and the run had been reading more distinct files all along. With every file read
first, it takes 58, 61, 60 and 65 MB after 500, 1,000, 2,500 and 5,000 syncs. On an idle 2-core VM it stays between 50 and 55 MB, where 0.2.0 has 130 MB after 1,500.
Mapped files still grow there, from 23 to 45 MB.

## Pieces

They are now in the host store and under its evictor. A small store would evict a piece before its use, so the look-ahead follows `weir.cacheSize`. They stay a form of their own:
a host may pass on only the bytes that a node has signed.

## What remains

| | |
|---|---|
| Routes | History slices, in two encodings; checkout slices; objects by id; chunks with their manifest. Peers carry any of them as a signed piece |
| Callers of objects by id | `BlobFetch`, which writes packs, and `BlobCache`, which writes bundles. They were not merged: one verifies on arrival, and the other must not |
| Forms in a workspace | Packs of history, of small blobs, and of one large blob |
| Forms in the store | Links to those packs; bundles; chunks and manifests; reflinks; responses; pieces; followed history |
| Policies | The store's evictor, by last use. Beside it, at most 128 linked packs, five minutes for a piece, and a replaced large blob becomes the chunks that differ. In a workspace, one eviction with two triggers, and pack merges |
