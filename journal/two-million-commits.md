# The features of 0.6.0 at 2 million commits

## Problem
A path's history, the web interface and an artist's commands were timed on short histories, or at load averages near 100. The targets are for the studio's shape.

## Method
`generate --preset studio --commits 2000000 --url` loaded one voter: 122 million objects, 2 million files and 200,000 refs, with TLS, tmpfs and `cache.memory` of 4 GB. The build was b984aaa2, and Git 2.56.
The voter had eight cores and the client two; the daily commands had four, of which two were the voter's. No other work ran on those ten but one workspace's `git commit-graph write`, until the runs with 3 refs.
The other 22 cores ran builds and tests, and share the caches and the memory. On such cores a fixed job's CPU time still varies by about a third.

## The voter
| | Measured |
|---|---|
| The load, in one push after the blobs | 13 minutes and 1,620 CPU-seconds. At most 10.9 GB of heap and 32 GB of files until it ended |
| The history index | 12 minutes on ten cores, which other work shared; 3.0 GB |
| The path index | 606 MB |
| The data directory | 32.9 GB |
| From a restart until `/readyz` | 20.5, 18.5 and 18.5 s, and 90 CPU-seconds. The files stayed in memory |
| The heap then; after all queries below | 4.1 GB; 5.7 GB |
| A clone with all history and a profile of 49,594 files, beside the path index's build, once | 26 s and 129 CPU-seconds, for 6.1 GB |

**The path index costs far more than `deep` predicted, and `cache.objects` is why.** The indexer goes from old commits to new ones, and the generator's deltas, like Git's, point the other way. So the first read of a chain caches up to 50 trees,
for each of 143,000 directories, and 512 MiB evict them before their turn. The profile is the cache's table, `malloc` and its locks. These rates are of a build that indexes on all cores; a node uses a quarter of them.

| `cache.objects` | MiB of the index a second | CPU-seconds for each MiB |
|---|---|---|
| 512 MiB, the default; the first 63 MiB | 0.5 to 0.65 | 8 to 9 |
| The same with `cache.memory` of 24 GB, within those | 0.65 | 8 |
| 10 GB, with that; the rest | 2.8 | 1.8 |

At the default the whole would take about 5,000 CPU-seconds, or 40 minutes on an 8-core node (estimated). The history index has the same profile, and was not tried with the larger cache. No code was changed, since this happens once, after an import.

**A trap:** `weir-server dev-cluster` stops a node that is not ready in 10 minutes, which this one was not. The node kept what it had indexed, and `weir-server run` finished it.

## A path's history
The whole command, in a shallow workspace. Half of the files are from recent commits, and half are uniform. All but a few have under 100 commits, so their logs walk all 2 million.

| | Queries | Seconds |
|---|---|---|
| `weir log -n 100 FILE`, each file's first | 180 | Medians of 0.12 to 0.14 in six sets. **One took 0.34**, and the next 0.17 |
| The same again | 180 | At most 0.19 |
| With `--no-follow` | 180 | 0.08 (0.06 to 0.10) |
| A directory | 60 | 0.09 (0.06 to 0.11) |
| `weir blame` of those files, which have under 20 lines | 30 | 0.04 to 0.09 |
| `weir blame` of 522 revisions and 3,510 lines | 5 | **0.92**, 0.53, 0.58, 0.62, 0.61 |

For the last row, an old file got 500 further commits on a branch, each with five edited lines and one new one. Its first lines are those of the old file, with their old commits.
In the full clone, Git named the same commit and line for every line, in 10 s. Five logs without `--follow` and two with it also equalled Git's, which took up to 32 s. Git did not finish an eighth in 70 s.

## The web interface
`bench/run browse`, three runs of 200 views each. Milliseconds:

| View | p99 of each run | The slowest of 600 |
|---|---|---|
| A directory, a file, or 50 commits | 2 to 4 | 5 |
| A commit with five diffs | 7 to 9 | 10 |
| A search of the refs | 17 to 20 | 22 |
| A search of the file names | 21 to 24 | 24 |
| Blame | 38 to 39 | 60 |
| History | 128 to 144 | **432** |

**The first search after a restart took 0.28 and 0.30 s,** and 0.41 s under `perf`, so eight cores do not meet 0.2 s here, as [a short history had suggested](check-web.md#the-first-search). It costs 2 to 3 CPU-seconds, against 0.5 there.
The profile is flat, and its top is new: reads of the [paged tables](paged-tables.md), since the 143,000 trees are scattered among 122 million objects. It is one request in a node's life, so no work was moved to the start for it.

## Daily commands
A clone with all history, a profile of 49,594 files and default settings. It has the repository's 200,000 refs. For the second column they were deleted from `packed-refs`, and the refspec was cut to `main`.
Before a replayed submit and a rebase, another workspace lands ten files of the profile. Medians and ranges of seven and five runs:

| Seconds | 200,020 refs in the workspace | 3 refs |
|---|---|---|
| `weir edit` | 0.07 (0.06 to 0.08) | 0.07 (0.06 to 0.09) |
| `weir submit -m` of a path, replayed | **0.64** (0.48 to 0.69) | **0.38** (0.34 to 0.42) |
| The same of the whole workspace | **0.68** (0.61 to 0.72) | **0.40** (0.39 to 0.45) |
| Of a path, not replayed | 0.57 (0.46 to 0.71) | 0.31 (0.30 to 0.45) |
| `git status`, `add`, `commit` | 0.03, 0.06, 0.09 | 0.03, 0.06, 0.10 |
| `git stash` | **0.59** (0.53 to 0.64) | **0.57** (0.54 to 0.66) |
| `git rebase` of one commit | **1.86** (1.56 to 2.32) | 0.45 (0.40 to 0.50) |
| `weir sync` and `weir fetch` with nothing new, three times | 0.07; 1.0 to 1.4 | |

**So the refs cost more than the commits, and both times inside Git.**

| Command | Git's trace and profile |
|---|---|
| The submit | 0.34 s pass between the helper's start and Git's first push command, with `git push` in `vfprintf` and `strcmp`. That fits its matching of the refspec's source against every local ref, which it does for a full id too |
| The rebase | It fetches the new blobs with `git fetch`, which takes 1.6 s. 1.13 s of that are `mark_complete_local_refs`, which reads the commit of every local ref. `weir sync` replays commits without Git |

A submit could send its pack without `git push`. It would then have to run the pre-push hook, and apply the push URLs and the submodules' checks, as Git does. That was not built.
