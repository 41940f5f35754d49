# The targets of 0.2.0

Each target that was set for this release, beside what was seen. [figures-0.2.0.md](figures-0.2.0.md) has the methods.
"One run" marks a result that was not repeated; the storm's targets asked for the worst of three runs.

## Virtual workspaces and the host store

| Target | Seen | Result |
|---|---|---|
| The 40,000-file sync in 0.5 s | 40 agents: p50 0.41, 0.45, 0.38 s; p99 0.52, 0.55, 0.49 s | Met at p50; **missed** narrowly at p99 |
| 30 times below Git at p99 in a storm | 70, 62 and 75 times, with 40 agents | Met |
| With a job that reads 10%, 10 times faster than Git | 40 agents, at p99: 8.2, 6.2 and 8.7 times. 2.3 times at 80 ms, in two storms of 16 mixed agents | **Missed** ([cause](virtual-reads.md)) |
| 15 times with another job's read list | 8.5, 7.1 and 6.7 times; 2.6 times at 80 ms, or 5.3 to 6.7 there with the same job's list | **Missed** |
| Report a job that reads everything, and the break-even point | 1.7 to 2 times the time of real files, at 80 ms too; 30% of the tree, or 7 to 11% at 80 ms | Reported |
| 2 million files: a 10-file sync in 100 ms | 77 to 85 ms; 0.18 to 0.23 s if Git has rewritten the index | Met, except after Git's rewrite ([cause](virtual-git.md)) |
| Clean `git status` in 1 s | 0.60 to 0.69 s | Met |
| In 2.5 s just after a sync | 2.30, 2.51, 3.21 s | **Missed** in two runs of three ([cause](virtual-git.md)) |
| The daemon under 300 MB | 172 to 180 MB | Met |
| A build in a cold mount within 1.1 times ext4 | All targets on 32 cores: 0.98, 0.99 and 1.11 times | Met at the median; not run on 2 cores |
| An incremental build rebuilds the same targets | The same four objects, with a compiler that only wrote dependency files | Met |
| The first megabyte of 4 GB in 200 ms | 21 to 39 ms with TLS over loopback; 47, 131 and 287 ms from another, busy VM | Met, but for that one run |
| A sequential read at 80% of a checkout's rate | 98, 104, 108% with TLS; 85 to 98% from another VM | Met |
| Ten 1% edits in 1.3 times the file's size | 1.11 times, real and virtual | Met |
| Ten workspaces download and store the merge once | 87 MB received; 316 MB stored, against 272 MB for one | Met |
| Virtual and real workspaces never differ, with kills | Fresh batches of 50 seeds of both tests, 120 steps each, pass with Git 2.39 and 2.56. Each earlier batch found faults, which are fixed. The comparison [allows for faults of Git](virtual-workspaces.md) that occur in both | Met |
| A file-system exerciser; virtual clients in the fault harness | stress-ng and fio pass; the harness has them | Met |

## The storm at fleet size

| Target | Seen | Result |
|---|---|---|
| 40 machines, real files: p99 10 times below Git's | 6.3, 5.6 and 7.5 times ([runs](fleet-benchmark.md)) | **Missed** |
| 2 times below that of 0.1.0 | 1.1, 1.2 and 1.3 times, and no gain from the start of the push. A lone agent: 1.3 to 1.4 times, and 1.5 to 1.7 with `weir.keepBlobs=false` | **Missed** ([cause](agent-cost.md)) |
| State the agent's roofline | About 1.9 s of CPU on two cores, partly estimated, and 1.1 s of disk; a lone, warm sync takes 3.0 s | Reported |
| A fresh clone 10 times faster than Git's | Lone agents, alternating: 2.2, 3.0, 2.1 times; 1.7, 2.1, 1.6 times at depth 1 | **Missed** ([cause](agent-cost.md#the-clone-against-git)) |
| 200 machines: p99 within 1.5 times that of 20 | 1.02, 1.52 and 1.00 times. Not run beside 0.1.0 | Met twice; **missed** narrowly in the worst run ([runs](swarm.md#200-agents-again)) |
| Within 2 times a lone agent's time | 2.1, 3.2 and 2.2 times the mean of two lone agents | **Missed** ([cause](swarm.md#200-agents-again)) |
| The voters send under 10% | 1.2, 1.0 and 1.4% | Met |
| The merge crosses an 80 ms link at most twice | 1.25 times | Met, one run |
| 3,000 processes with no failure | No failure in 8 storms; p99 9.5, 9.6 and 11.9 s with no fault | Met ([runs](swarm.md#3000-agents-again)) |
| Lost or faulty hosts fail no sync, and at most double p99 | No failure. Against 9.5 s: lying 0.97 times, stalling 1.1 and 1.2, a lost tracker and fifth 2.3 and, after a fix, 1.5 | Met, one run of the last |
| A host without the credential gets nothing | It gets HTTP 403 | Met |
| 100 agents on one disk: 3 times Git at p50, 5 times at p99 | p50 2.1, 1.9, 2.5 times; p99 2.4, 2.2, 2.8 times. Beside a writer, in two runs: p50 4.1, 2.8; p99 3.1, 2.5 | **Missed** ([cause](file-flush.md#result)) |
| A shallow virtual clone of 2 million commits and files in 2 s | 1.77, 1.26, 1.01 s, with the first read. The old commits are empty | Met |
| A 10-file sync of 2 million real files twice as fast, in half the memory | 0.68 to 0.75 s against 3.2 to 3.9 s; 374 MB against 912 MB; index version 2 | Met |
| Blob read p99 under 5 ms on a loaded server | 1.6 to 4.8 ms in storms of 200 agents, 5 to 27 ms in those of 3,000, and 4 to 12 ms with 40 agents on the voters alone | **Missed** ([attempts](small-reads.md)) |
| An edge fills at most 1.3 bytes for each one served | 1.0, after 10,000 pushes | Met, one run |

## Full size

| Target | Seen | Result |
|---|---|---|
| 160,000 segments in 4 GB: p99 of pushes, reads and the storm within 1.5 times | Three voters, 15 pairs: medians of 0.98 to 1.18 times. Single pairs of the read and push p99 pass 1.5 in both directions | Met by the medians |
| A cold restart in 10 s | 2.2 to 2.3 s; 3.3 to 3.8 s at 2 million commits | Met |
| Idle under 3% of a core | A voter 2.7 to 3.5%, and 6.2 to 8.8% for its etcd, which takes 4.8 to 6.2% with no client; an edge 1.1% | **Missed** ([cause](idle-cost.md)) |
| A new edge serves a sync in 5 s | 1.74 to 1.80 s; the client may also use the voters | Met |
| The 80 GB `standin` on separate machines, with 300 clients; a storm within 1.2 times local | No failure. p99 0.93, 1.02 and 0.88 times; p50 0.76, 1.21 and 1.06; clones 1.02. The local cluster had the last 100 commits' trees | Met at p99; one p50 is just above |
| Report a cold read of old art | Files of 3.3 MB at the median: p50 0.32 s, at most 4.5 s | Reported |
| A new disk copies only history, indexes and what is not uploaded | 0.29 GB of 57 GB, in 3.9 to 6.4 s | Met |
| The simulator and the harness catch eviction before verification | Both do | Met |
| The cold clone of 2 million commits no slower than 0.1.0 | 32 cores, seven runs: 2.45 s against 2.76, with 4% less CPU; the first clone 3.01 against 3.95. Not repeated on 8 cores | Met ([profile](cold-clone.md#the-pack-writers-mutex)) |
| Data of 0.1.0 opens, through an interruptible migration | Tested; also once at 2 million commits | Met |
| The operator's manual sizes the cluster | The time to replace a voter is measured at 80 GB, and extrapolated to 40 TB | Met |

## One trunk

| Target | Seen | Result |
|---|---|---|
| 256 clients land 100 commits a second, at the first try | 1,097 with light clients, in one run; 195 and 295 on a busy machine. 64 real clients land 64 to 71 | Met by light clients; 256 real ones not run |
| p99 under 200 ms at the studio's rate | 36 to 37 ms, and 110 to 129 ms for `weir submit`; 125 and 614 ms on a busy machine | Met on an idle machine |
| A slow client waits no longer | p50 165 ms against 187 ms | Met, one run |
| Compare with `git pull --rebase` and push | 0.8 to 0.9 commits a second, from 64 clients | Reported |
| Landed trees equal those of `git cherry-pick` | 60 seeds of 25 submits | Met |
| No submit lost, doubled or past a lock or rule | 710 submits through 13 faults | Met |
| 3,000 watchers learn of a push in 500 ms | 69 to 156 ms; 425, 401 and 655 ms after the leader's death | Met; **missed** in one failover of three |
| They miss or reorder nothing | Nothing | Met |

## Regressions against 0.1.0

The two releases alternated three times on an idle 32-core machine, with one benchmark tool. The new release's runs waited longer
for the host's processors (3 to 15 CPU-seconds a run, against 1 to 2.5), which may explain the last row. The ranges of the others do not overlap.

| | 0.1.0 | 0.2.0 | Likely cause |
|---|---|---|---|
| `weir cat` | 12 ms | 26 ms | [libcurl](http-client.md), and [running Git](git-as-authority.md) |
| 10-file sync | 42 ms | 68 ms | The same |
| `git blame` | 175 ms | 208 ms | The same |
| Push of 1 GB | 2.17 s | 2.45 s | [Collision detection](sha1-collisions.md) |
| A voter's memory in that push | 107 MB | 233 MB | It was 335 with [merges](chunk-index.md#uploads); the rest is not profiled |
| Clone of 1 GB | 0.84 s | 0.84 s | None on 32 cores; 1.20 against 1.55 s on a VM |
| Small pushes a second | 1,232 | 1,092 | [Receipts](push-path.md#small-pushes-against-release-010); the ranges overlap |

Since then, on an 8-core VM ([changes](start-up-time.md#after-libcurl-and-git-came-back)): `weir cat` 34 to 38 ms against 16 to 17, the 10-file sync 67 to 78 ms
against 61 to 69, and the clone of 1 GB 2.0 to 2.9 s against 2.8 to 3.2 s.

The peer's `git blame` was cut off by the run's timeout, so it has no new figure.
