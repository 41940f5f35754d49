# Bytes under hard traffic

## Problem
The ranges of [bundles](bundles.md) came from a simulation. No real client had been measured on a moving trunk, unlanded changes, release branches, old bases or empty machines. The target is 1.2 times the direct difference at p50.

`fleet traffic` draws its jobs by the clock, so two sides make different moves, and it knows no direct difference. `bench/run moves` replays the same pushes as a fixed list for one shallow agent on each side.
The direct difference is Git's thin pack of the two trees, with a delta search. The agent is alone, so it pays for every build, and keeps its earlier blobs, so a ratio can be below 1.

## PostgreSQL
The history is that of the PostgreSQL Global Development Group. The command was `bench/run moves SOURCE --ages 30 300 3000 --agents 3 --jobs 14`, with `--branch` for releases 15 to 19. All sides ran on four shared cores, on loopback.
Cells are bytes over the direct difference, as p50 / largest.

| Move | Count | Git | 0.5.0 | Bundles, 8b690182 | With the edits of single commits |
|---|---|---|---|---|---|
| Empty machine | 11 | 0.94 / 0.97 | 1.07 / 1.09 | 1.07 / 1.10 | 1.07 / 1.10 |
| Base about 30 commits old | 3 | 34 / 52 | 2.98 / 3.34 | 2.98 / 3.34 | **1.27** / 1.57 |
| About 300 | 3 | 15 / 17 | 1.00 / 1.13 | 0.79 / 0.91 | 0.79 / 0.91 |
| About 3,000 | 3 | 3.8 / 5.9 | 0.86 / 0.86 | 0.95 / 0.96 | 0.95 / 0.96 |
| Between real release branches | 5 | 4.8 / 6.1 | 0.79 / 0.83 | 0.81 / 0.86 | 0.81 / 0.86 |
| Moving trunk | 6 | 20 / 33 | 1.41 / 2.47 | 1.52 / 2.61 | 0.52 / 0.72 |
| Unlanded change | 4 | 22 / 33 | 2.21 / 2.72 | 2.36 / 2.87 | 0.73 / 0.76 |
| Generated release branch | 4 | 7.7 / 14 | 0.18 / 0.70 | 0.18 / 0.81 | 0.18 / 0.81 |

The peer has `pack.window=0`, so it sends changed files whole. With a delta search its bytes would be near 1, for more CPU time; that was not run.

| Seconds at p50; server CPU-s | Git | 0.5.0 | Bundles, 8b690182 |
|---|---|---|---|
| Empty machine | 5.7; 4.2 | 0.51; 0.31 | 0.61; 0.40 |
| About 30 | 1.4; 0.38 | 0.13; 0.017 | 0.13; 0.018 |
| About 3,000 | 4.5; 3.6 | 0.47; 0.41 | 0.52; 0.53 |
| Between real release branches | 4.8; 3.9 | 0.62; 0.62 | 0.65; 0.74 |
| Moving trunk | 1.3; 0.87 | 0.26; 0.065 | 0.22; 0.078 |

**A lone agent on cold bundles costs the node up to 30% more than in 0.5.0, and its clone is 0.1 s slower.** Bundles pay from their second reader on. The later build's server CPU time was the same within 15%.

## The worst gap was the history, not the bundles
I expected intermediate versions of blobs to cost the most. The misses were the small moves, in 0.5.0 too. A shallow workspace connects up to 256 commits, and gets all their trees. A push is stored self-contained,
and a delta whose base is not sent is expanded, so those trees arrived whole: 173 KB for a move whose difference has 58.

| Option | Verdict |
|---|---|
| Connect fewer commits | It changes what `git log` and merge bases see in the workspace |
| One stored bundle for each commit | A file for each commit, and on a cold edge a round trip to the voters for each eight |
| **Each commit's edits, inlined from the cache of cuts** | Chosen: 173 to 77 KB, and 228 to 76 KB on the trunk. It adds no request |

It applies from 32 KiB of trees on, since it costs the client a second pack, so a sync of one small commit is as it was. What is left at 30 commits is the commits themselves and the ids of intermediate versions.

**Only shallow clients get them.** My first version gave them to every client, and a test of maintenance failed: 27 versions of a wide tree took 13 times its size, where the limit is 8. A merge of packs turns trees into deltas by
walking the commits of the same packs, and the edited trees have a pack of their own. A shallow workspace has that fault too, until it evicts its earlier trees. Storing those trees with their commits would
remove it, and give developers and followers the gain.

## Flax
The history is that of the Flax authors. With `--agents 4 --jobs 20` and 8b690182, every kind was at 0.52 to 1.05 times the direct difference at p50, and 1.33 at most. 0.5.0 was at 0.50 to 1.05.

## Generated art
On `full`, where the pushes rewrite art, 11 moves were at 0.71 to 1.05 times at p50 for each kind, and 0.5.0 at 0.71 to 1.05. One change of 19 KB cost 2.6 times on both sides.

## Not measured
Many agents at once on this traffic, limited links, profiles, and the bytes that enter a site with peers.
