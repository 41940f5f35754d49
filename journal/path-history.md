# A path's history on the server

## Problem
In a workspace of 2 million commits, `git log -- PATH` takes 4 to 51 s even with [changed-path filters](changed-path-filters.md), and a shallow workspace cannot answer at all. `git blame` downloads every version.
The targets are 0.2 s for a path's first 100 commits, and 1 s for a blame of 500 revisions, with Git's answers.

## The index
Only the last option was built. The sizes are computed for 122 million changed paths, the preset `studio`.

| Option | Problem |
|---|---|
| Scan the change lists of the [history index](history-index.md) | 1 GB for each query. They also lack removals, modes and submodules, and what a merge takes from its second parent |
| Link each change to the previous one of its path | The same gaps. Reading every commit of the parent directory closes them, but for a file in the root that is every commit |
| Bisect along first parents | Misses a change that is merged and later reverted |
| A Bloom filter of 64 bytes for each commit | About 2.6% false matches, so 52,000 tree lookups for each query |
| A bitmap of commits for each path | At least 244 MB of memory, which no setting bounds |
| Add the missing differences to the change lists | A new format for the file on which readiness and garbage collection depend, so every upgraded node would index again before it serves |
| **A file of its own, with one hash table for each 1,024 commits** | Compares all trees a second time, in the background |

A query gets a superset of the commits, and compares their trees. A commit that is in no table is in every superset. That one rule covers the newest commits, a new node, a damaged file and a commit of 40,000 files, so there is
no table in memory and no state in which the answer is refused. Tables name commits by id, since positions change when a restart drops deleted commits.

The walk still visits every commit, because Git's order depends on the times of the commits that it does not show.
A page's cursor is a count of entries, which any node accepts. The node that gave it keeps the suspended walk in a cache, or a full log would take quadratic time.

## Results
`bench/run path-history`, one run each, on a shared machine with a load of 90 to 130 on 32 cores. Weir's times are those of the whole command in a shallow workspace. Git 2.56 ran in the full repository, with no commit-graph, so it is the reference for the answers and not a tuned peer.

| | git/git: 83,404 commits, 40 files | `deep`: 2 million commits, 3 files |
|---|---|---|
| The file | 3.1 MB | 160 MB |
| CPU-seconds of the import's push; until both indexes exist | 39; 50 | 268; 1,018 |
| A file's first 100 commits, following renames | 0.05 s (0.03 to 0.10) | 0.15, 0.23, 0.26 s |
| The same, without | 0.04 s (0.03 to 0.08) | 0.08, 0.13, 0.14 s |
| A directory | 0.04 s (0.03 to 0.06) | 0.06 to 0.12 s |
| A blame | 0.13 s (0.03 to 2.5) | 0.06 to 0.08 s, of files under 20 lines |
| Git: following; without; blame | 4.3; 0.57; 0.90 s | 40; 40; 6.5 s |

The history index alone took 494 CPU-seconds in an earlier run of `deep`, so the path index costs roughly 250 more. By its format, `studio` would have about 530 MB on disk and 16 MB in memory. [A later run](two-million-commits.md) found 606 MB, a far dearer build, and faster queries.
Following renames at 2 million commits missed 0.2 s in two of three queries at this load. The slowest blames were slower than Git's, 2.5 s against 1.3; their revisions were not counted.

**A blame of 500 revisions.** A generated file of 3,500 lines and 137 KB changed in every 40th of 20,000 commits, by five edited lines and one new one. With f3284272, three voters and a shallow workspace on three cores and tmpfs,
at a load average of 80, `weir blame` took 0.80, 0.71, 0.69, 0.77 and 0.75 s. Git 2.39 took 1.00 to 1.17 s between those runs, in the full repository, and named the same commit for every line.

## Equal to which Git?
All 40 blames, all 40 logs without renames and all directories of git/git equal Git's. Of the 40 logs that follow renames, 37 are equal.

- Two end where Git continues at the source of a copy. Git compares the new file with every file of the tree for that, which took it up to 44 s here, and the studio's tree has 2 million. A [bounded search](check-daily-work.md#copies-in-weir-log) came later.
- One has two commits fewer than Git 2.56, and Git 2.39 lacks the same two. I took it for a fault of the walk. Git 2.56 follows the path separately in each parent of a merge (its commit 304812ed33), and Git's development branch has made that optional again (1f8ddba9df).
  Weir keeps the behaviour of the versions before and after.

Two details were taken from Git's behaviour before any test showed a difference. Its blame leaves the common 1 KiB blocks at the end of both texts out of the comparison, which can move an ambiguous hunk. Its measure of similarity is not libgit2's, so `git/similarity` has Git's.
