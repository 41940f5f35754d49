# Changed-path filters

## Problem
`git log -- PATH` compares the trees of every commit. In a workspace of the preset `studio` at 200,000 commits that takes
1.3 to 1.6 s, so about 15 s at 2 million. Git skips most commits if its commit-graph has a Bloom filter of each commit's
paths. A wrong filter hides a commit with no error.

Times on this page are single runs on a machine with a load of 40 to 70 on 32 cores.

## Who computes them

| Option | Cost | Verdict |
|---|---|---|
| The clone, from the trees that it verifies | Not built. It needs each tree's predecessor while the link is full | The clone must not wait |
| The server, from its change lists | Not built. The lists lack deletions, and for a merge they compare with every parent and not the first. It needs a tree comparison, a wire format, trust in voters only, and a check in `weir verify` | Three mechanisms for a cache |
| `weir`, in the background on all cores | Not built. A second implementation of a format in which version 1 hashes bytes above 127 by the platform's `char` | Faster, but its faults would be silent |
| **The installed Git, in the background** | 149 CPU-s and 1.25 GB, most of it mapped packs, at 200,000 commits: 25 minutes of one core at 2 million | Chosen |

A delta base cache of 256 MiB in place of 96 gained nothing: 149 CPU-s in a workspace, against 147 on the generator's pack.

Git writes the graph only at its end, so a reboot would lose 25 minutes. `--max-new-filters` splits the work into batches of
250,000. The graph itself says whether filters are missing: commits are sorted by id, so its first 4,096 are a random sample, and
there is no state to keep in step with `git gc`. The work has its own process and lock, since eviction must not wait behind it.

## Result

| `git log -- PATH`, seconds | Without | With |
|---|---|---|
| 200,000 commits, Git 2.39, a file and its directory | 1.60, 1.43 | 0.24, 0.35 |
| The same, Git 2.56 | 1.31, 1.26 | 0.32, 0.31 |
| 2 million commits of the preset `deep`, two files and two directories, both versions | 17.1 to 20.6 | 4.5 to 6.3 |

At 2 million commits each batch took 90 to 106 CPU-s, of which 42 are the rewrite of the graph, with 750 MB of heap.
At 200,000 commits the graph grows from 12 to 28 MB. A test lets each of the two versions write, and compares the logs that each reads with those of a
repository without filters, on paths with 2-, 3- and 4-byte characters.

## Git's own filters can be wrong
The guess was that non-ASCII paths were the risk. They are not: both versions write version 1 and agree on one machine.
The risk is a submodule with `ignore = all` in `.gitmodules`. Git computes a filter with the diff machinery, which honours that
setting, and `git log` without filters does not. Three commits moved such a submodule; with filters, `git log -- SUBMODULE`
showed none of them, in 2.39 and in 2.56.

`-c submodule.NAME.ignore=none` gives right filters, but `git gc` computes those of new commits without it, once a graph has any. So a
workspace with such a submodule gets no filters, and loses them when its commit-graph is next extended. Between the setting's arrival and that
extension, a `git gc` can still write wrong filters, as it does in any repository.

Low priority was blamed for a test that took 55 s, and the process got the niceness of the other maintenance. The cause was a
quadratic concatenation in the test's own helper.

## The preset `studio` at 2 million commits
On a shared machine with a load of about 30, in a workspace on a tmpfs, with Git 2.39 and 2.56. Both gave the same commits.

| `git log -- PATH` | Seconds |
|---|---|
| Three files and their directories, 3 to 105 commits each | 3.95 to 4.73 |
| The first file without filters, with the same result | 16.8 |
| `atlas/grid`, 20,564 commits; Git 2.56, one run | 6.9 |
| The top-level directory `atlas`, 442,123 commits; the same | **51** |

For a file Git takes 1.2 to 1.4 GB, and under 2% of its samples are in zlib: the time is the walk of 2 million commits, which no filter shortens.
Each commit that does change the path needs its trees: for `atlas`, 35% of the first 15 s are in `memcmp` and 12% in zlib.
**The estimate of 25 minutes was wrong.** One batch of all commits took 47 minutes, 1.4 s for each 1,000, and the graph has 301 MB.
