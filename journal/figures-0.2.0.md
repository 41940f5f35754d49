# The figures of release 0.2.0

This was the performance page of release 0.2.0, with that release's commands.
[docs/performance.md](../docs/performance.md) has the current figures.

## Checkout storm on separate machines

`bench/run fleet --read-percent 10`. 40 agents, each on a 2-core VM with its own ext4 disk and its own base, sync the whole
tree across a merge that changes 40,000 of 100,000 files. Then a job reads a skewed tenth of the files. Three 8-core VMs run
the voters, or one tuned Git mirror each. TLS is on, the servers' caches are cold, and pushes go on. Each of the three runs had its own 43
machines, on which the sides took turns, in another order. No sync failed, and every real file and every byte that a job read was hashed.

| Seconds, from when an agent sees the merge | Git | Release 0.1.0 | Real files | Virtual files |
|---|---|---|---|---|
| Sync, p50 | 26.5, 24.1, 26.8 | 5.1, 6.0, 4.9 | 4.3, 5.1, 4.1 | 0.41, 0.45, 0.38 |
| Sync, p99, which is the slowest | 36.4, 34.3, 37.0 | 6.4, 7.6, 6.2 | 5.8, 6.2, 5.0 | 0.52, 0.55, 0.49 |
| Sync and job, p50 | 27.6, 25.1, 28.1 | 6.1, 6.9, 5.8 | 5.1, 6.0, 4.9 | 3.6, 4.1, 3.2 |
| Sync and job, p99 | 37.6, 35.6, 38.3 | 7.7, 8.3, 7.4 | 6.6, 7.3, 6.0 | 4.6, 5.7, 4.4 |
| Sync, p99, from the start of the merge's push | 36.6, 35.1, 37.3 | 11.9, 14.2, 11.5 | 13.7, 13.3, 12.6 | 7.3, 11.6, 5.6 |

| For each agent, sync and job; medians | Git | Release 0.1.0 | Real files | Virtual files |
|---|---|---|---|---|
| CPU of its machine, s | 24 | 9.3 | 6.7 | 5.2 |
| Written to its disk, MB | 278, with more unflushed | 911 | 849 | 5 |
| Received, MB | 250 | 88 | 88 | 73 |
| CPU of the servers' machines, s | 7.1 | 1.0 | 1.1 | 1.3 |

- In the worst run, the slowest sync is 5.6 times faster than Git's with real files, and 62 times with virtual files. With the job,
  it is 4.8 and 6.2 times: a virtual workspace defers much of the work.
- With the read list of another job, the virtual sync and job take 4.4, 5.0 and 5.7 s at p99, which is no gain.
- The merge's push takes Weir 5.1 to 11.1 s, and 0.1.0 5.3 to 6.6 s, so from the start of the push real files are no faster than in 0.1.0.
  The Git mirrors had its objects beforehand, and their push only moves a ref.
- The servers' CPU includes the small pushes and the agents' polls, which last as long as the storm.

## Transfer between hosts

![The storm's p99 against the number of agents](storm.svg)

`bench/run fleet --config weir.peerNetwork=NETWORK`, on 2-core VMs whose processors differ by up to a factor of 2. Three 8-core voters are
capped at 1 Gbit/s each. Each run has a new 40,000-file merge, whose push takes 8 to 11 s more. TLS is on, with the curve P-384, and pushes go
on. Every run is listed. No sync failed, and every real file was hashed.

With one agent on each machine, and the whole tree, which is about 80 MB to fetch:

| Agents | p50, s | p99, s | From the voters | CPU of a machine, s |
|---|---|---|---|---|
| 1, from the voters | 4.1, 3.4 | | All | 6.5, 5.2 |
| 20 | 5.9, 6.1, 5.8 | 7.7, 7.8, 8.3 | 5.5 to 5.7% | 7.5 to 8.3 |
| 200 | 6.9, 10.6, 6.7 | 7.8, 11.9, 8.3 | 1.0 to 1.4% | 8.1 to 9.5 |
| 150, and 50 at 80 ms | 7.4 | 12.9 | 2.5%; 1.25 copies crossed the link | 9.4 |

The voters' links alone would need 43 s for 200 agents (derived). Serving each other costs an agent about 2 to 3 CPU-seconds, so it pays only where the
voters' links are full. The cause of the slow run with 200 agents is not known.

With 15 agents on each of 200 machines, **3,000 in all**: `--profiles team- --virtual-percent 30 --read-percent 10`, each with its own host store.
The machines' cores are the limit.

| Fault | p50, s | p99, s | Slowest, s |
|---|---|---|---|
| None | 5.8\*, 7.1\*, 7.5 | 9.5\*, 9.6\*, 11.9 | 12.2\*, 11.0\*, 14.8 |
| 5% of the hosts send wrong bytes | 6.9\* | 9.2\* | 10.4\* |
| 5% stall | 6.3\*, 8.1 | 10.6\*, 11.7 | 14.6\*, 13.0 |
| After 2 s, the tracker and the daemons of a fifth of the hosts are paused; the other hosts' times | 8.6\*, 9.0 | 22.1\*, 14.6 | 28.5\*, 16.3 |

\* With [an earlier rule](swarm.md#3000-agents-again) for the timeouts between hosts.

A single-blob read on a voter's own machine has a p99 of 1.6 to 4.8 ms during the storms of 200 agents, and **5 to 27 ms** during those of 3,000.
When 40 agents fetch from the voters alone, it is **4 to 12 ms**, against 3 to 4 ms in 0.1.0.

## Method and hardware

[benchmarks.md](../docs/benchmarks.md) describes the commands, the generated repositories and the peer, which is a tuned Git 2.56.
Each section names its machines:

| Name | Hardware |
|---|---|
| Idle machine | One VM with 32 vCPUs of an AMD EPYC and ext4, which ran nothing else. Three voters and all clients share it, over loopback without TLS |
| Busy machine | The same, shared with builds and tests. Its bytes and counts are reliable; its times are only indications |
| VMs | The stated cores, with 4 GiB of memory for each and a disk of their own. Their processors differ by up to a factor of 2, their network is tunnelled, and the first touch of a page is slow: 4 CPU-seconds for each gigabyte |

`A (B to C)` is the median and the range of three runs, and a list gives each run. Where release 0.1.0 is given, the two alternated.
CPU is user plus system time, and MB and GB are powers of 1,000. The figures are from development builds of this release.

Edges on capped links, server CPU in a storm, stock Git's operations, the ratios to Git for deep clones and large files, ref
polling, locks and failover times were measured only for [release 0.1.0](figures-0.1.0.md).

## Real files

One agent on a 2-core VM and one warm server, with TLS: `weir clone` of the `storm` repository, then `weir sync` to the merge.
The sides alternated. CPU and bytes are the whole machine's.

| Sync of 40,000 files | Seconds | CPU, s | Written, MB | With a cold page cache, s |
|---|---|---|---|---|
| Default | 2.98, 3.03, 2.99 | 4.9 | 780 to 840 | 6.5, 5.1 |
| `weir.keepBlobs=false` | 2.70, 2.51, 2.47 | 4.3 to 4.7 | 530 to 590 | |
| Release 0.1.0 | 4.09, 4.39, 3.75 | 6.7 to 7.2 | 860 to 920 | 9.2, 9.6 |

Hashing and the system calls on each file set a limit of about 3.7 CPU-seconds, partly estimated, or 1.9 s on two cores. The disk needs about
1.1 s for its 40,000 requests, at the same time. Later merges of that size in the same workspace take up to 0.6 CPU-seconds more.

| Fresh clone of 100,000 files, s | Weir | Git | Git with `--filter=blob:none` |
|---|---|---|---|
| All 20,000 commits | 14.6, 14.4, 16.8 | 32.4, 43.1, 35.8 | 52.1, 53.6, 52.6 |
| Depth 1 | 15.4, 14.6, 18.2 | 25.7, 30.2, 29.7 | |

Three quarters of a clone's CPU time are the kernel's, mostly to allocate, fill and write back 2.1 GB of pages.

**100 agents on one disk are about twice as fast as with Git**, which does not wait for the disk. `bench/run fleet --agents 100 --profiles team-`,
with one 8-core server and one 8-core agent VM for each row. The sides alternated:

| Seconds | Weir, p50 | Git, p50 | Weir, p99 | Git, p99 |
|---|---|---|---|---|
| Alone | 9.6, 9.3, 8.7 | 20.2, 17.9, 22.0 | 9.7, 9.4, 8.8 | 23.0, 20.9, 24.6 |
| While `dd` keeps rewriting 4 GiB on the disk; two runs | 7.0, 8.0 | 28.5, 22.6 | 11.4, 12.6 | 34.9, 31.2 |

A whole tree of 2 million files, as in `bench/run small-sync --whole-tree`, on an 8-core VM with tmpfs:

| | Weir | Release 0.1.0 | Git |
|---|---|---|---|
| 10-file sync, five runs | 0.68 to 0.75 s, 374 MB | 3.2 to 3.9 s, 912 MB | |
| Status, one or two runs | 0.95 s, 1.2 s | 5.3 s | 5.7 s, 5.9 s; 1.7 s with `-uno` |
| Clone, one run | 22 s, 1.6 GB | 41 s, 2.4 GB | |

## Virtual workspaces

`bench/run fleet --virtual-percent P --read-percent R [--earlier-job same|other]`: 2-core agent VMs, three 4-core servers and TLS. Seconds until
the 40,000-file sync and a job on 8 threads have ended. Each side had **two storms**, with one Weir agent for each cell, so these are not percentiles.

| The job reads | Git | Real files | Virtual | At 80 ms: Git | Real files | Virtual |
|---|---|---|---|---|---|---|
| Nothing | 20.1 to 38.9 | 4.9 to 7.2 | 0.26 to 0.48 | 23.9 to 45.3 | 8.6 to 14.1 | 1.4 to 1.9 |
| 10% | 21.1, 21.7, 22.7, 40.1 | 6.3, 8.8 | 3.3, 3.3 | 24.8, 29.4, 30.8, 46.5 | 10.2, 15.5 | 12.8, 13.5 |
| 10%, after another job | | | 3.7, 4.1 | | | 12.3, 11.1 |
| 10%, after the same job | | | 3.3, 2.7 | | | 4.5, 5.7 |
| 20% | | | 5.5, 5.0 | | | 27.8, 18.3 |
| 40% | | | 11.3, 13.3 | | | 24.2, 27.4 |
| Everything | 38.4, 37.5 | 16.8, 17.1 | 27.8, 34.1 | 37.1, 34.7 | 20.3, 22.6 | 38.9, 39.3 |

A cold file costs about 0.35 ms of CPU more than a real one that is cached. By interpolation, **real files are faster for a job that reads more
than 30% of the tree**, or 7 to 11% at 80 ms.

Three runs on a 2-core VM with ext4, over loopback:

| `bench/run virtual` | Operation | Result |
|---|---|---|
| `wide`: 2 million files, with TLS | Shallow clone and first read, of a history of a few commits | 1.29 to 1.35 s |
| | The same above 2 million empty commits (`--commits 2000000`), on an 8-core VM with 2 cores for the client | 1.77, 1.26, 1.01 s |
| | 10-file sync | 77 to 85 ms; 0.18 to 0.23 s if Git has written the index |
| | Clean `git status` | 0.60 to 0.69 s |
| | `git status` just after a sync | 2.3, 2.5, 3.2 s |
| | `git status` just after a mount | 4.0 to 5.0 s |
| | Peak memory of the daemon and the mount | 172 to 180 MB |
| | `git commit -a` | **12 to 16 s**, with a peak of 257 to 282 MB |
| `large`: 4 GB, with TLS | First megabyte | 21 to 39 ms |
| | Sequential read | 18.1, 21.7, 20.1 s; a real checkout takes 17.8, 22.6, 21.6 s |

Outputs in a mount add 3 to 6% of CPU time to a build of libgit2 with CMake and `ninja -j4`, and 10 to 35% if ccache has every object
(three runs on a busy 32-core machine). `bench/run virtual build` compares a mount with ext4 on Weir's own source.

Events for file watchers cost only where programs have looked. This `weir sync` changes 40,000 files, on 2 cores of that machine:

| Before the sync | Default | `weir.notifyWatchers=false` |
|---|---|---|
| Nothing was touched | 0.05 to 0.11 s | 0.04 to 0.10 s |
| A tenth of the files was read | 0.79 to 0.87 s | 0.11 to 0.21 s |
| `find` has seen every file | 1.8 to 2.5 s | 0.27 to 0.35 s |

## The host store

`bench/run host-store`, one run on the busy machine. Space is that of the Git directories and the store together.

| Case | Result |
|---|---|
| Ten 1% edits of a 458 MiB file, in a real or a virtual workspace | 1.11 times the file's size |
| One workspace syncs the 40,000-file merge | 87 MB received, 272 MB stored |
| Ten workspaces do | 87 MB received, 316 MB stored |

## Small commands

`bench/run small-sync --runs 9` and `bench/run on-demand --runs 9`, on an 8-core VM. Each figure is the median of one series. **`weir cat` takes
twice as long as in release 0.1.0**, because the client loads libcurl's 26 libraries and runs Git for its settings.

| Milliseconds | 0.2.0 | Release 0.1.0 |
|---|---|---|
| 10-file sync in a tree of 2,000 files | 67, 73 | 61 |
| The same 2,000-file profile of 2 million files | 70, 78 | 69 |
| `weir cat` of an absent blob | 38, 34 | 16, 17, 17 |

On the idle machine, `git blame` over 500 revisions in a fresh workspace makes 2 fetches of 0.27 MB, and takes 208 ms (201 to 230); with 0.1.0 it takes 175 ms (160 to 185).
There `git cat-file` of an absent blob takes 68 ms (66 to 69) in a blobless clone of the peer, 36 ms (33 to 36) in a stock clone of Weir, and
3 ms in a full clone. In a stock clone of Weir that was not [adopted](../docs/users/remote-helper.md#adopting-a-clone), the blame makes
500 fetches of 9 MB in all, and takes 24.7 s (23.9 to 25.2).

## Large files

`bench/run large-files --sizes 1000000000 --sides weir`: one incompressible file of 1 GB, on the idle machine. Memory is the
highest sample of anonymous memory.

| | Seconds | Client, MB | A voter, MB | Release 0.1.0: seconds | Client, MB | A voter, MB |
|---|---|---|---|---|---|---|
| Add | 0.67 (0.66 to 0.69) | 28 | | 0.66 (0.66 to 0.84) | 27 | |
| Push | **2.45** (2.27 to 2.53) | 114 | 233 (189 to 239) | 2.17 (1.84 to 2.22) | 107 | 107 (90 to 128) |
| Clone | 0.84 (0.80 to 0.86) | 155 | 219 (166 to 226) | 0.84 (0.83 to 0.85) | 105 | 105 (90 to 121) |

**The push takes 13% longer than in release 0.1.0**, since the server detects SHA-1 collisions, on up to five cores. On an 8-core VM it takes
4.3 s (4.0 to 4.4) against 3.8 s (3.6 to 3.9), and a voter has 111 MB against 97; the clone there takes 1.55 s against 1.20. The voter's
extra memory on 32 cores was not profiled.

## Pushes, submits and watchers

All on the idle machine. `bench/run compare push --duration 4s` has 64 clients push to distinct refs:

| | Pushes a second | p50, ms | p99, ms | Server CPU for each, ms |
|---|---|---|---|---|
| Weir | 958 (948 to 1,144) | 46 (39 to 57) | 414 (248 to 565) | 11.7 (10.9 to 12.2) |
| Peer, unreplicated | 171 (136 to 179) | 366 (347 to 459) | 562 (508 to 716) | 149 (146 to 176) |
| Release 0.1.0 | 1,240 (1,133 to 1,288) | 37 (37 to 40) | 269 (179 to 290) | 10.0 (9.7 to 10.6) |

Weir is 6.4 times (5.6 to 7.0) as fast as the peer. It is **slower than release 0.1.0**: six later alternating runs gave 1,092 (799 to 1,613)
against 1,232 (595 to 1,769), and six on an 8-core VM 312 (294 to 332) against 349 (327 to 461). Each push now carries
[receipts](push-path.md#small-pushes-against-release-010).

`bench/run submit --seconds 12` lands commits on one branch of 2 million files. Light clients send prepared packs; the rates of real
ones include their `git add`, `git commit` and checkout.

| Clients | Commits a second | p99, ms | Attempts for each commit |
|---|---|---|---|
| 256 light, **one run** | 1,097 | 325 | 1 |
| Light, at ten times the studio's mean rate | 2.6 (2.3 to 2.6) | 36 (36 to 37) | 1 |
| 1 `weir submit` | 8.4 (8.0 to 8.5) | 121 (110 to 129) | 1 |
| 1 `git pull --rebase` and push, on the peer | 1.7 (1.7 to 1.9) | 724 (631 to 736) | 1 |
| 64 `weir submit` | 69 (64 to 71) | 551 (508 to 555) | 1 |
| 64 on the peer, of which 54 to 57 land nothing | 0.8 (0.8 to 0.9) | 12,100 (10,500 to 12,100) | 49 (46 to 54) |

With `bench/run watch --pushes 20`, the last of 3,000 `weir watch` processes prints a push 110 ms (69 to 156) after its start. If the
leader was killed just before, it takes 425 ms (401 to 655).

## A server at full size

The steps of `bench/run scale --clients 50`, on four 4-core VMs with TLS: **three voters**, and an edge beside the clients. Each node, with its
etcd and its page cache, is limited to 4 GB. The source is the `storm` preset with 25,000 files and 8,000 commits. Tiny chunks stand in for
40 TB. The storms alternated 15 times, and the other rows have three runs. A storm has about 120 blob reads, so their p99 is noisy.

| | The source alone | With 160,000 segments and 180 million chunks |
|---|---|---|
| Storm p99, s | 1.21 (1.11 to 1.36) | 1.20 (0.99 to 1.38) |
| Blob read p99 in the storm, ms | 46 (30 to 155) | 54 (23 to 296) |
| Push p99 in the storm, ms | 106 (45 to 249) | 104 (61 to 129) |
| Push p99 before it, ms | 40 (31 to 64) | 45 (35 to 85) |
| Cold restart until ready, s | 0.34 (0.31 to 0.38) | 2.20 (2.17 to 2.29) |
| From a new edge's start to a finished sync, which may use the voters too, s | 1.00 (0.93 to 1.01) | 1.74 (1.74 to 1.80) |
| Idle `weir-server` of a voter, % of a core | 2.0 to 2.7 | 2.7 to 3.5 |
| Its idle etcd, % of a core | 6.5 to 8.9 | 6.2 to 8.8 |
| An idle edge, % of a core | 0.8 to 0.9 | 1.0 to 1.1 |
| A voter's anonymous memory after a restart, MB | 25 | 144 |

etcd with no client at all takes [4.8 to 6.2%](idle-cost.md) on such a VM. A cold read of a random chunk has a p99 of 13 ms on a voter,
and 49 ms on the edge. An 8-core voter builds the chunk index in 111 s.
Beside 160 bulk clones on 8 cores of the busy machine, a blob read has a p50 of 0.55 ms and a p99 of 8 to 9 ms.

### 2 million commits

`bench/run long-history --runs 7` with the `deep` preset, on the idle 32-core machine, with all files on tmpfs. Each client uses its
own release's server.

| | 0.2.0 | Release 0.1.0 |
|---|---|---|
| Cold clone, s | 2.45 (2.36 to 3.01) | 2.76 (2.72 to 3.95) |
| The first of them, from a server that has planned none, s | 3.01 | 3.95 |
| Client CPU, s | 53 (51 to 54) | 55 (53 to 56) |
| Server CPU, s | 1.6 (1.6 to 4.2) | 1.6 (1.6 to 3.4) |
| Import, CPU s; one run, both at once | **298** | 210 |

With 8 cores the clone is bound by the CPU. It took 12.4 s against 11.5 before
[the latest changes to the client](cold-clone.md#against-release-010), and was not timed there since.

On an 8-core VM and limited to 4 GB, the voter is ready 3.4 s (3.3 to 3.8) after a cold restart. It holds 1.3 GB of anonymous memory, of which
about 0.45 GB is within `cache.memory`. The first fetch ends after 6.5 s (5.7 to 7.0), a clone takes 11.6 s (one run), and a sync on a new edge 2.0 s
(1.7 to 2.4).

`weir clone --depth 1` of an 865-file profile receives 1.24 MB from a history of 2,000 commits, and 1.25 MB from one of 200,000, whose
full clone is 206 MB. It costs a warm server 9 to 14 ms of CPU (busy machine, four runs).

### The object store

[`bench/run full-size`](../docs/benchmarks.md#full-size). The 80 GB `standin` and one 4 GB file take 57 GB in SeaweedFS on five 2-core VMs, with one copy of
each object. Three 8-core voters have 8 GiB disks and a `cache_size` of 6 GB. 300 agents with profiles run on 50 one-core VMs.
That does not fit a local disk, so "local" is a second cluster on the same voters' machines, with the 16.5 GB of the last 100
commits' trees in its page cache. The VMs' links are tunnels, on which one connection carries 210 MB/s.

| Seconds | Local disks | Object store | Ratio | Read from the store |
|---|---|---|---|---|
| 300 clones of 805 MB, p50 and p99 | 135, 153 | 137, 156 | 1.02, 1.02 | |
| A storm of 61 MB an agent, p50 and p99 | 6.1, 17.3 | 4.7, 16.0 | 0.76, 0.93 | 1.0 GB |
| A second, of 15 MB | 1.9, 6.9 | 2.3, 7.1 | 1.21, 1.02 | 0.1 GB |
| A third, of 5 MB | 1.3, 5.0 | 1.4, 4.4 | 1.06, 0.88 | 0.2 GB |
| The slowest small push in each storm | 3.3, 0.39, 0.23 | 2.1, 0.76, 0.38 | | |
| A voter with a new disk is complete | 79, for 16.6 GB | 3.9, 6.4 and 3.9, for 0.29 GB | | |

- The sides took turns, with pushes and 50 to 73 collections in each storm. No clone or sync failed, and every file was hashed. Stock Git then
  fetched and hashed all 14,653 blobs of the history.
- The storms are bound by the agents' cores, and the clones by the voters' links. In the second and third storms the agents' host stores
  had most of the older files.
- The voters' caches held at most 5.97 GB at the ends of the storms, and their processes peaked at 1.8 GB, mapped files included.
- A cold `weir cat` of old art, 70 files with a median of 3.3 MB, takes 0.32 s at p50 and at most 4.5 s; from the voter's cache, 0.21 and 2.6 s.
- The load took 22 minutes, 59 MB/s, bound by one voter's link and then by one S3 gateway. The 4 GB file was pushed in 40 s, and cloned from the store in 67 s.
