# The figures of releases 0.3.0 to 0.5.0

This was the performance page of release 0.5.0, with that release's commands. Most of its figures were measured with 0.3.0, and all predate bundles, sites and `--agent`.
Its storms used the preset `storm`, unless they name another. [docs/performance.md](../docs/performance.md) has the current figures.

| Job | Git | Weir | Roofline |
|---|---|---|---|
| [3,000 agents sync a 40,000-file merge](#the-storm-of-3000-agents), p99 | 38.3 s | **8.0 s** | 5.2 s, the servers' links |
| The same, [following](../docs/users/following.md) the branch | 38.3 s | **3.9 s** | 2.3 s, the agents' cores |
| The same, with stock Git as the client | 38.3 s | 21.7 s | 18 s, the servers' links |
| [3,000 shallow agents at the studio's shape](#the-studios-shape), p99, with an earlier build | Not measured | 30.2 s; 13.8 s with `tree:0` | 19 s and 10 s, the servers' cores |
| [One server's share of them](#the-studios-shape), simulated on one machine, p99 | Over 300 s | **5.5 s** | 4.8 s, the server's cores |
| [A new hire's clone](#the-studios-shape) of 2 million commits at 1 Gbit/s | Not measured | 57 s | 49 s, the link |
| [30 whole-tree agents](#whole-tree-agents) that follow the branch, p99 | 27.6 s | **3.9 s** | About 1.9 s, an agent's cores |
| The same on slow disks, with `--no-flush` and a job | 36.2 s | **4.5 s** | |
| [A virtual sync of a followed branch, and a job](#virtual-workspaces), p99 | 29.9 s | **4.2 s** | 3.0 s, an agent's cores |
| [A fresh virtual clone and a job](#virtual-workspaces) at 80 ms, with a read list | 30.5 s | **7.9 s** | |
| [The merge's push](#pushes-submits-and-watchers), with `weir push` and `git push` | | 1.7 s, 2.0 s | 1.5 s for `git push`, which is Git's own work |
| [Small pushes a second](#pushes-submits-and-watchers) | 191 | **1,020** | |

A storm's figure is that of its worst run, and counts from the moment an agent sees the merge. Any other figure is a median, and `A (B to C)` adds the range.
Git is three tuned mirrors of Git 2.56, or one where the test is on one machine. The [methods](#methods) are at the end, and every run is in the journal.

## Against release 0.3.0

**Every other figure on this page is of release 0.3.0 or earlier**, and predates the fixes of 0.4.0 and 0.5.0. Those of profiles also assume `index.sparse=true`, which was then the default.

`bench/run common-paths` on an otherwise empty VM with 32 vCPUs and Git 2.39, three alternating runs of each release. The tree has 100,000 files.

| Milliseconds | 0.3.0 | 0.5.0 |
|---|---|---|
| `git ls-remote` | 17.1 (17.0 to 19.0) | 21.3 (20.8 to 22.5) |
| A small `git push` | 36.4 (33.4 to 38.8) | 46.3 (45.4 to 47.2) |
| `weir clone` | 1,710 (1,530 to 1,910) | 1,650 (1,540 to 1,810) |
| `weir sync` of 40,000 files | 1,120 (998 to 1,160) | 1,220 (1,140 to 1,310) |
| 10,000 opens and reads of cached files in a mount | 1,310 (1,230 to 1,410) | 2,240 (2,240 to 2,310) |
| `git status` | 129 (109 to 142) | 134 (127 to 135) |
| `git status` in a profile of 2,000 files | 61.6 (51.8 to 63.6) | 46.5 (43.9 to 47.5) |
| `git add` of 200 new files | 132 (106 to 157) | 212 (183 to 342) |
| `git commit` | 170 (127 to 182) | 144 (140 to 174) |

A ref read now syncs on a majority of the voters, and a write takes one more round trip, so both cost more on slow disks and distant links than on this machine.

## The storm of 3,000 agents

`bench/run fleet --agents 15 --profiles team-` on 200 two-core VMs and three 8-core servers, with TLS. Each agent has its own base and host store, and a profile in which the merge changes
about 1,100 files. The branch is pushed 10 s before its merge. Another VM times small pushes and reads. No sync failed, and every file was hashed.

| | Storms | p50, s | p99, s | MB for each agent | Server CPU for each, ms | Small push, p99, s | Ref read, p99, ms | Blob read, p99, ms |
|---|---|---|---|---|---|---|---|---|
| Git | 1 | 24.4 | 38.3 | 10.2 | 257 | 17.9 | Some failed | |
| Stock Git on Weir | 1 | 12.2 | 21.7 | 10.1 | 64 | 3.6 | 1,770 | 95 |
| Weir | 3 | 4.8 | 8.0 | 3.1 | 40 | 1.3 | 123 | 30 |
| Following for 120 s | 1 | 2.8 | 3.9 | 0.008, and 2.7 ahead | | 0.76 | 44 | 18 |
| A voter loses power at the peak | 1 | 6.4 | 10.3 | | | | | |

The merge's own push adds 0.2 s. A follower spends 0.67 CPU-seconds ahead. These agents had `maintenance.auto=false`, and every other setting at its default. [The journal](storm-3000.md) has the profiles.

12,000 simulated followers of a trunk that moves 200,000 times a day lag by 42 s at p99, and keep 5.4 of the voters' 24 cores busy (`bench/run followers`, idle machine).

## The studio's shape

The preset `studio` has 2 million files and 200,000 refs. The same fleet runs [`checkout.sh`](../docs/users/build-agents.md) at depth 1 with profiles of 60,000 files, from bases among the last 1,000 of 200,000 commits,
while 9,000 simulated clients watch and push. No sync failed. The first row had three storms, and the others one.
**This table is from an earlier build.** The fleet has not run since the servers' plans became cheaper and clones began to wait for a busy node.

| Workspace | Storm, p50, s | p99, s | MB for each agent | 3,000 fresh clones with one host store for each machine, p99, s |
|---|---|---|---|---|
| Real | 22.1 | 30.2 | 1.9 | 111 |
| Real, `--filter tree:0` | 9.1 | 13.8 | 0.44 | 111 |
| Virtual | 12.8 | 17.5 | 1.7 | 33 |
| Virtual, `--filter tree:0` | 6.8 | 13.0 | 0.20 | 22 |

The voters' cores bind these storms. Git has a figure only for 30 agents on two machines: 39.6 s, against 10.3 s for Weir. The clones had a `weir.retryTimeout` of 10 minutes.

The next figures are from **one machine**, with simulated agents that write no files, 4,000 commits and TLS ([commands](../docs/benchmarks.md#compare)). They do not predict the fleet's: the earlier build takes
30 to 40 CPU-ms for each agent here, and took 150 there. The storm is one server's share on the idle machine: 1,000 agents and 8 cores, and for Weir 3,000 watchers.

| Server | Storms | p50, s | p99, s | Server CPU for each agent, ms |
|---|---|---|---|---|
| Git | 1 | Stopped at 300, when 184 agents had finished | | Over 2,290 |
| Weir | 4 | 4.1 | 5.5 | 39 |
| Weir, `--filter tree:0`, on a restarted server that already stores the merge | 2 | 2.2 | 2.9 | 20 |

One real agent with 57,725 files, on 2 cores of the idle machine (`bench/run agent-sync`):

| Command | CPU-seconds | Written MB |
|---|---|---|
| A clone at depth 1 | 3.3 (3.2 to 3.5) | 396 |
| `weir sync --force --clean` across 500 commits and a 40,000-file merge | 0.66 (0.57 to 0.71) | 60 |
| The same across one commit | 0.31 (0.29 to 0.32) | 6.6 |

250 fresh clones of 97 MB stand for 3,000 with a host store each: three voters on the busy machine have a twelfth of the fleet's links and queues. With default client settings **none failed** in four runs, and p99 was 170 to 200 s,
where the link needs 169 s. [The journal](studio-storm.md#on-one-machine) has every run.

`bench/run sizing` with 2 million commits and 122 million objects, on the busy machine:

| Case | Result |
|---|---|
| A clone with a profile, on 8 cores and a 1 Gbit/s link | 57 s (57 to 62), with 1.46 GB of heap and 2.35 GB resident |
| The heap of a voter, and of an edge | 4.5 and 4.4 GB. Their page cache was evicted at totals of 16 and 8 GB |
| A voter's restart until `/readyz`, and its first sync | 22 to 25 s, and 0.47 s (0.37 to 1.46) |
| `git log -- PATH` | 4.0 to 4.9 s; 51 s for a directory that 442,000 commits change. A file takes 17 s for the 47 minutes until its filters exist |

`bench/run request-cost` multiplies one count by ten for each operation, on the idle machine. 84 of the 90 pairs take under 1.5 times as long. Ten times the refs cost 3 to 7 times as much in five
operations that run Git, which reads every local ref, and a restart beside 12,000 watchers 2.5 times. Those watchers raise a push's p99 from 13 to 16 ms.

## The sizing runs

A long and wide history was **measured**, with release 0.3.0, by `bench/run sizing load clone restart edge log`, on the preset [`studio`](../docs/benchmarks.md#generating-a-repository):
2 million commits of 30 small files, 2 million files, 200,000 refs and 122 million objects. The nodes had 8 cores of a shared machine, and the client 8 others and a tmpfs.
Each start had no file cached. The benchmark evicted a node's files whenever its heap and page cache together neared 16 GB on the voter, or 8 GB on the edge.

| | Voter, with `cache.memory` of 4 GB | Edge, with 2 GB |
|---|---|---|
| Heap, caches included | 4.0 GB after a restart, and at most 4.5 GB | At most 4.4 GB |
| Disk, without the unnamed file of 1 GB | 32 GB | 16 GB |
| From a restart until `/readyz` | 19 to 25 s | 0.4 to 0.6 s; it reads through a voter at first |
| The first sync after that, across 100 commits | 0.4 to 1.5 s | 0.3 to 1.3 s |
| Building the history index. A new node copies it instead | 15 minutes, 4,700 CPU-seconds | 21 minutes, 5,000 CPU-seconds, with the download |
| An import with all history in one push | **19 GB of memory and 50 GB of disk** at its peak, without the limit: use [`weir admin import`](../docs/operators/migration.md) | |

| A clone with all history and a profile of 60,000 files | |
|---|---|
| Time at 1 Gbit/s | 57 to 62 s, of which the link needs 49 s for 6.2 GB |
| Memory | 1.5 GB of heap; 2.4 GB resident, with mapped files |
| Disk | 8.5 GB |
| `git log -- PATH` for a file or its directory | 4.0 to 4.7 s, and 51 s for a directory that 442,000 commits change. A file takes 17 s until the workspace has [changed-path filters](../docs/users/settings.md#changed-path-filters), which take one core for 47 minutes or more. [`weir log`](../docs/users/history.md) needs none |

Replacing a voter was **measured** with release 0.2.0, on the 80 GB [stand-in](figures-0.2.0.md#the-object-store), 1/500 of the studio. With an object store, the new voter
copies 0.29 GB and is complete in 4 to 6 s. With local disks it copies at its link's speed, there 16.6 GB in 79 s. Three 8-core voters with
6 GB of cache each served 300 agents as fast as local disks did, although the tip is 2.5 times that cache.

## Whole-tree agents

`bench/run fleet --follow --read-percent 10`: 30 two-core VMs sync all 40,000 changed files of 100,000, and then a job reads a skewed tenth of the tree. Git had one storm and Weir three.

| p99, s | Git, sync | With the job | Weir, sync | With the job |
|---|---|---|---|---|
| Ordinary disks | 27.6 | 28.4 | 3.9 | 4.8 |
| Disks capped at 3,000 operations and 125 MiB a second; `--no-flush` | 35.4 | 36.2 | 3.9 | 4.5 |

A follower spends up to 5 CPU-seconds and 81 MB ahead. The sync is bound by the agent's two cores.

## Virtual workspaces

`bench/run fleet clone --depth 1 --virtual-percent 100 --read-percent 10`: eight 2-core VMs at 80 ms from three 4-core servers, with TLS.

| A fresh clone and the 10% job | Seconds | MB |
|---|---|---|
| Git | 30.5 (26.9 to 33.3) | 598 |
| Weir | 15.6 (12.4 to 17.2) | 163 |
| With the job's read list from 300 commits earlier | 7.9 (5.6 to 10.3) | 79 |

Near the servers, the 40,000-file sync and that job take 3.2 s (2.8 to 4.4). With a followed branch the slowest of eight agents syncs in 0.18 s, and ends the job after 4.2 s; Git takes 28.6 and 29.9 s.
**Real files are faster for a job that reads more than 30% of the tree**, or about 10% at 80 ms without a list.

Events for file watchers cost only where programs have looked. A sync that changes all of 40,000 files, on 2 cores of the idle machine:

| Before the sync | Default | `weir.notifyWatchers=false` |
|---|---|---|
| Nothing was touched | 0.06 s (0.05 to 0.07) | 0.07 s (0.06 to 0.07) |
| A tenth of the files was read | 0.67 s (0.53 to 0.77) | 0.15 s (0.15 to 0.23) |
| `find -size` has seen every file | 3.8 s (3.4 to 4.3) | 0.21 s (0.20 to 0.24) |

| Case | Result |
|---|---|
| Outputs in a mount, in a build of libgit2 with `ninja -j4` | 3 to 6% more CPU time, or 10 to 35% if ccache has every object |
| 100 large files read in turn, against one after another (`bench/run virtual many-large`) | 0.8 times the time if they are remote, and 1.3 to 2.1 times if they are hydrated |
| A mount's anonymous memory over 5,000 syncs (`long-life`) | 50 to 55 MB |
| Ten workspaces at nearby commits start at once (`bench/run host-store --cases mix`) | They download 1.06 times the distinct content, or 1.12 times if all are mounts |

## Small commands

On the idle machine, a 10-file sync takes 51 ms (41 to 90) in a tree of 2,000 files, and 53 ms (45 to 76) in the same profile of 2 million (`bench/run small-sync`).

On git/git, `git log -S` over 25 releases takes 2.1 to 2.5 times as long in a fresh workspace as in a full clone (busy machine).
`git blame` over 500 revisions in a fresh workspace makes 2 fetches of 0.4 MB. In a stock clone of Weir that was not
[adopted](../docs/users/remote-helper.md#adopting-a-clone), it makes 500 fetches of 9 MB (`bench/run on-demand`).

## Large files

`bench/run large-files --sizes 1000000000 --sides weir`: one incompressible file of 1 GB, on the idle machine. Memory is the highest sample of anonymous memory.

| | Seconds | Client, MB | A voter, MB |
|---|---|---|---|
| Add | 0.67 (0.67 to 0.76) | 28 | |
| Push | 3.49 (3.40 to 3.52) | 114 | 165 |
| Clone | 0.88 (0.84 to 0.88) | 153 | 134 |

The push is bound by the server's detection of SHA-1 collisions, which uses one core for one file.

## Pushes, submits and watchers

All on the idle machine.

| Case | Weir | Git, unreplicated |
|---|---|---|
| The 40,000-file merge with `weir push` (`bench/run large-push`) | 1.66 s (1.53 to 1.70) | |
| The same with `git push` | 1.95 s (1.85 to 1.99) | |
| 64 clients push to distinct refs (`compare push`), pushes a second | 1,020 (903 to 1,340) | 191 (177 to 196) |
| Their p99 | 335 ms (177 to 401) | 477 ms (455 to 531) |
| 256 simulated clients submit to one branch of 2 million files (`submit --seconds 5`), commits a second | 633 (553 to 780) | |
| p99 of a submit at ten times the studio's mean rate | 34 ms (28 to 37) | |
| One client's commits a second: `weir submit`, against `git pull --rebase` and push | 7.1 (6.7 to 7.5) | 1.7 |
| The last of 3,000 `weir watch` processes prints a push (`watch`) | 76 ms (76 to 78) | |
| The same just after the leader was killed | 601 ms (357 to 611) | |

## Measured with release 0.2.0 only

[That release's figures](figures-0.2.0.md) have the methods of these cases.

| Case | Result |
|---|---|
| 40 whole-tree agents that do not follow, p99 | 6.2 s with real files and 0.55 s with virtual ones; Git 37.0 s |
| [Transfer between hosts](figures-0.2.0.md#transfer-between-hosts), 200 whole-tree agents | The voters send under 1.5% of the bytes, and p99 is 11.9 s |
| A fresh clone of 100,000 files and 20,000 commits on 2 cores | 14.6 s; Git 35.8 s |
| A whole tree of 2 million files: a 10-file sync, and a status | Real: 0.7 s and 1.1 s. Virtual: 0.08 s and 0.65 s, but 12 to 16 s for `git commit -a` |
| A cold clone of 2 million narrow commits (preset `deep`) on 32 cores | 2.45 s |
| [A voter with 160,000 segments and 180 million chunks](figures-0.2.0.md#a-server-at-full-size), in 4 GB | A storm takes as long as without them, and a cold restart 2.2 s |
| [80 GB in an object store](figures-0.2.0.md#the-object-store), behind caches of 6 GB | A storm's p99 is 0.88 to 1.02 times that with local disks. A cold read of old art takes 0.32 s at p50 |

## Methods

[benchmarks.md](../docs/benchmarks.md) describes the commands, the generated repositories and how Git is tuned.

| Name | Hardware |
|---|---|
| Idle machine | One VM with 32 vCPUs of an AMD EPYC and ext4, which ran nothing else. Three voters and all clients share it, over loopback without TLS |
| Busy machine | The same, shared with builds and tests. Its bytes and counts are reliable; its times are only indications |
| VMs | The stated cores, with 4 GiB of memory for each and a disk of their own. Their processors differ by up to a factor of 2, and the first touch of a page costs 4 CPU-seconds for each gigabyte. Their network is tunnelled: an 8-core VM sends 550 to 600 MB/s |

A roofline is the time that the bytes need on the links, or the measured CPU time divided by the cores. CPU is user plus system time, and MB and GB are powers of 1,000.
The figures are from development builds.
