# Slices, and what a node caches

Superseded by [bundles](bundles.md), apart from the caches of diffs and records.

## Problem
In a storm no two requests are alike: each agent has its own base and profile. The peer's response
cache therefore never hits, and it spends 3 CPU-seconds and 249 MB on each checkout of the whole merge.
The first version of Weir (`ffa3c21`) copied stored entries, which took little CPU and as many bytes.
Deltas against each agent's base cut the bytes, but a delta costs about 0.1 ms to build, and there are
40,000.

## What to cache
| Unit | Verdict |
|---|---|
| The response | Reasoned only. It never hits |
| The slice, by its key | Reasoned only. One different base blob changes the key of a whole slice |
| Deltas against the merge's parent only, with agents first moving to that commit | Reasoned only. An older agent would download files that it overwrites at once |
| **The record of one (blob, base) pair, and the diff of one directory** | Chosen |

## Each part by itself
Commit `b46ffd1` has a switch that removes each part. 100 light clients with `team-` profiles, cold
caches, no preparation. The load average was 170 to 260, so wall times meant nothing. The series was
cut short after two rounds and a part of the third; every run is listed.

| Variant | Server CPU per checkout, ms | MB per checkout | Requests |
|---|---|---|---|
| Everything | 30, 36, 35 | 3.8 | 15 |
| No record cache | 91, 89, 84 | 4.0 | 15 |
| No diff cache | 40, 36 | 3.9 | 15 |
| No affinity | 43, 42 | 3.9 | 15 |
| No blob deltas | 23, 20 | 8.3 | 15 |
| No tree deltas | 42, 36 | 7.8 | 12 |

- Blob deltas are a trade: less than half the bytes for half as much CPU again. They stay, because
  links run out long before cores do ([capacity](figures-0.1.0.md#capacity)).
- Tree deltas were not in the first design. The merge changes 6,200 trees, and for an agent with 3% of the
  files those were as many bytes as its blobs.
- The diff cache gains little here, close to the noise.

## Affinity that did not match
A slice first took the affinity of its first directory. Plans for different profiles cut the tree at
different points, so they sent one file to different nodes, and mostly not to the node that had
prepared it. Now each subtree of 0.25 to 2 MB has its own affinity, and a slice holds only subtrees of
one owner (`ce2dd62`). One run each, 100 light clients, with preparation:

| | Records built by the three nodes | Server CPU per checkout, ms | Requests |
|---|---|---|---|
| Before | 56,400 | 55 | 14.8 |
| After, with the changes below and those of [load-balance.md](load-balance.md) | 50,800 | 49 | 16.0 |

The guess was 43,000. The rest was not traced. Older bases need records of their own, and a client
leaves the owner when that is slow or has too many of its requests.

A fixed depth of path would be simpler, and would put a repository that lives under `src/main/` on
one node. A fixed number of buckets would load 16 edges unevenly. Both were only reasoned about.

## Short records
A record of text is 260 bytes on average, and finding it in the cache takes several cache misses. So runs
of about 16 records are also cached joined (`2c0521f`). Ids choose the boundaries, as in content-defined
chunking, so a different base spoils one run and not the slice. With warm caches and 20 clients of the
whole tree, one run each, server CPU per checkout fell from 120 to 85 ms. The slice handler's part fell
from 71 to 44 ms, half of which is now `sendmsg`.

## Compressing deltas
`perf` put a sixth of the time to build records in deflate. Level 1 changed the text's bytes by 0.001%,
which showed that text deltas are nearly all too short to be compressed at all: the time went to art,
which does not compress. Such deltas are now stored as they are (`7f02ecc`), and text keeps level 6.
Measured by itself later, it gained nothing, and was [deleted](ablation.md).

## What is left
Building the merge's records costs the cluster 3.5 CPU-seconds once, about half of it to inflate both
versions of each file. That is 35 ms of each checkout with 100 agents, and 1 ms with 3,000. The
push could supply these deltas, but only to the node that receives it, and a real merge's blobs
were pushed earlier on other branches. This was not built.
