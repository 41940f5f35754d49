# Where the full storm's time goes

In the full storm, 3,000 agents each need all 40,000 files of a merge. The earlier storms of 3,000 gave each about 1,100 files and 3 MB. One machine cannot run it:
16 such agents fill 32 cores, and it has no links. Each run at full size adds a section here, with the tables of `bench/run fleet report`.

## Release 0.5.0
**Question.** How does 0.5.0 run this storm, what binds it, and what changes with gigabytes of art?

### Method
Release 0.5.0 (51e6b297) with `bench/run fleet`, on 200 two-core VMs, three 8-core voters and an observer, with TLS. **Each row is one storm.** Every file was hashed, and no sync failed.
Traffic is tunnelled on the VMs' own cores, and their processors differ by up to a factor of 2. One voter was slower than the others throughout. In all rows but the first, the servers also ran an idle second cluster.
The branch was pushed 10 s before its merge, or 45 s for the followers. "Peers" is `weir.peerNetwork`. Git is three tuned mirrors of 2.56.

| Preset | Tree | The merge | Received by each agent |
|---|---|---|---|
| `full` | 44,444 files | 40,000 files, 512 MB, the largest 8 MB | 88 to 103 MB; Git 269 MB |
| `art` | 44,444 files | 40,000 files, 2.85 GB, the largest 267 MB | 709 MB |

### Time against the limit
Seconds from the moment that an agent sees the merge.

| Storm | p50 | p90 | p99 | Last | Limit | How it was counted |
|---|---|---|---|---|---|---|
| **3,000 agents, 15 a machine, default settings** | 257 | 306 | **351** | 367 | 155 | 267 GB over three links of 575 MB/s, the rate of earlier runs |
| 200 agents, Git | 49 | 102 | 112 | 113 | 31 | 54 GB over those links |
| 200 agents, default settings | 17.1 | 20.1 | 22.3 | 22.6 | 10.6 | 18 GB over those links |
| 200 agents, peers | 6.4 | 7.2 | 9.3 | 9.5 | About 2.3 | Estimate: the floor program's 1.6 s on another machine, and 0.7 s to pass the bytes on |
| 200 agents, peers and following | 3.0 | 4.2 | 6.1 | 6.6 | About 1.6 | The same, with no download |
| 200 agents, peers, `art` | 19.9 | 23.8 | 30.8 | 33.3 | About 7 | Estimate: 14 CPU-seconds to receive, pass on, hash and write |

The 155 s are the limit of a design in which only voters send. If hosts send too, the limit of 15 agents on two cores is their own work, roughly 20 to 30 s (estimate).
Two machines of 15 agents with peers took 136 s, at 13 CPU-seconds an agent, 64% of the time in the kernel. An agent is resident with about 700 MB, and the machine has 8 GB.

### When each phase had ended
For half of the agents / 90% / the last, in seconds.

| Storm | `history` | `blobs` | `inspect` | `files` | `flush`, `index` |
|---|---|---|---|---|---|
| 3,000, default | 5.1 / 17.7 / 98.5 | 242 / 282 / 315 | 244 / 284 / 316 | 256 / 305 / 366 | 257 / 306 / 367 |
| 200, default | 0.4 / 2.2 / 6.9 | 15.4 / 18.5 / 20.2 | 15.7 / 18.9 / 20.4 | 16.8 / 19.9 / 22.2 | 17.0 / 20.0 / 22.4 |
| 200, peers | 0.6 / 0.8 / 1.6 | 5.0 / 5.5 / 6.8 | 5.3 / 5.9 / 7.1 | 6.1 / 7.0 / 9.0 | 6.3 / 7.1 / 9.3 |
| 200, following | 0.1 / 0.3 / 0.6 | 1.2 / 1.6 / 2.3 | 1.5 / 1.9 / 2.8 | 2.8 / 4.0 / 6.1 | 2.9 / 4.1 / 6.4 |
| 200, `art` | 0.4 / 0.5 / 0.7 | 17.2 / 20.7 / 28.5 | 17.6 / 21.0 / 29.1 | 19.6 / 23.4 / 32.7 | 19.7 / 23.5 / 33.0 |

### What the machines did until p90

| Storm | Agents: user | Kernel | Disk wait | Idle | Voters: busy | Voters: MB/s sent | For each agent: CPU-s | MB written | Connections accepted by nodes; by hosts |
|---|---|---|---|---|---|---|---|---|---|
| 3,000, default | 8% | 31% | 8% | 53% | 55 to 69% | 250, 408, 211 | 14.2 | 831 | 60; 0 |
| 200, Git | 10% | 12% | 2% | 76% | 33 to 73% | 171, 172, 184 | 24.7 | 314 | 9; 0 |
| 200, default | 6% | 15% | 1% | 77% | 38 to 57% | 342, 466, 95 | 6.7 | 819 | 20; 0 |
| 200, peers | 24% | 46% | 2% | 28% | 20 to 36% | 15, 35, 12 | 8.5 | 940 | 5; 40 |
| 200, following | 39% | 39% | 5% | 17% | 9 to 46% | 2, 1, 1 | 4.8 | 706 | 4; 0 |
| 200, `art` | 33% | 49% | 3% | 15% | 23 to 50% | 20, 29, 45 | 29.5 | 3,895 | 14; 219 |

Idle agents without peers wait for the voters. The nodes' connections include the observer's pushes and the probes of distance.

| p99 beside the storm, s | 3,000, default | 200, default | 200, peers | 200, `art` |
|---|---|---|---|---|
| A small push | **23.4** | 9.6 | 1.0 | 0.8 |
| A ref read | 0.86 | 1.2 | 0.17 | 0.18 |
| A blob read | 0.35 | 0.32 | 0.06 | 0.05 |

### What binds
1. **By default only the voters send**, so the storm's length grows with the fleet.
2. **Overload wastes half of their links.** An agent opens 60 connections and retries 43 times. One voter had 5,174 threads, and by the end had refused 30,869 bulk requests and evicted 3,896 connections.
   Its samples: kernel work for Weir 32%, libcrypto 14%, the tunnel 11%, Weir's own code 2.5%, idle 27%. It also suspected both other voters for a moment, and the leadership moved.
3. **All syncs share the links, so all end late.** Half end after 73% of p99; serving them in order would give 50%. An agent writes no file until it has every byte, so its cores idle for 240 s and are then the tail.
4. **With peers the agent's own work binds.** It spends 8.5 CPU-seconds and writes 940 MB for 512 MB of files, in phases that follow each other. Passing the bytes on costs 1.8 of those seconds, and 120 MB.
5. **Art costs 10 CPU-seconds for each GB**, and a host accepts 219 connections for one sync.

**Why the last were last.** At 3,000, the slowest tenth of the machines needed 18.0 CPU-seconds an agent against 13.4 for the fastest, and 46 s for `files` against 8: their agents got their last bytes together.
With peers, the slowest tenth needed 1.3 times the CPU time for the same work, so they are slower machines. They had sent about half as many bytes as the fastest, so serving others did not hold them back.
By default at 200, the last had waited 18 s for `blobs`, and the first 6.5.

The push of the art branch with stock Git took 17.6 s, and that of `full` 4 to 10 s. Not run: a fault at the peak, 3,000 agents with peers or with Git, edges, and more than 200 machines.

## With a floor, a site and agent workspaces
**Question.** What is the [floor](storm-floor.md) of the full storm on these machines, and where does Weir's time go now, with one site declared?
The limits above are estimates, and 3,000 agents have never run with peers. Two agent machines can give an agent's own cost. Only 200 can show whether the
distribution among 3,000 hosts keeps up with it, and how long the tail is.

### Two machines first
Two two-core VMs with 15 agents each, three 4-core voters and an observer. Each row is one storm, and no sync failed. Half of an agent's peers are on its own machine, so the link carries only half of the bytes.
The first row is from another pair of VMs, whose floor is in [the floor's journal](storm-floor.md). The others are from one pair, in this order, and the storms of Weir had different merges.

| Build | p50, s | Last, s | CPU-s for each agent | Memory, MB | MB read | MB written | Write requests | MB from the voters | `plan`, `blobs`, `inspect`, `files` had ended for half, s |
|---|---|---|---|---|---|---|---|---|---|
| b3cbcef6: 0.5.0's sync at depth 1, with `weir.peerNetwork` | 106 | 115 | 12.9 | 314 | 1,649 | 953 | 40,200 | 11.5 | 5.0, 57, 61, 105 |
| 51611628: the single pass, `--agent` and a site; with `perf` on one machine | 65 | 70 | 8.5 | 186 | 633 | 740 | 37,600 | 93 | 4.3, 24, 27, 63 |
| The floor | 37 | 42 | 4.8 | 32 | 537 | 636 | 23,800 | 10 | |
| 51611628 again | 63 | 84 | 9.3 | 161 | 653 | 705 | 37,500 | 80 | 3.7, 18, 25, 62 |
| b60c8638: bundles, and cold bases read in batches | 50 | 59 | 7.0 | 155 | 608 | 739 | 24,200 | 7.5 | 2.2, 18, 19, 49 |

- The 15 trees have 8.5 GB and the machine 8, so the bases come from the disk. 0.5.0's sync read 3.2 times their size; the single pass reads them once.
- With 51611628 most agents downloaded the merge twice: from their peers, and then again from a voter. The client decided whether to share before it asked for the plan, and the site's advice arrives with the plan.
  No test had compared the bytes, since the files were right. At 3,000 agents that would have been 280 GB from the voters. Bundles replaced that code.
- Two changes lie between the last two builds, so neither has a gain of its own here.
