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

### 3,000 agents
Commit e5d0b3d3 on 200 two-core VMs with 15 agents each, three 8-core voters and an observer, with TLS. The plan was `--merges 4` of `full` with seed 5201, and the options were `--site NETWORK --agent-workspaces --force --copy-clones`.
Each agent has its own base and host store, writes 40,000 to 40,117 files of about 515 MB, and receives 90 to 98 MB. The branch was pushed 10 s before its merge, and nothing was fetched ahead. No sync failed, and every file was hashed.

The order was Weir 1, Floor 1, Weir 2, and so on, with another merge for each pair. Each side's storm follows the other's verification, so both read their bases from the disk.
The rows "200" are a fourth merge with one agent on each machine, whose tree had been read just before. The floor's servers were 75 to 95% idle, or 58% with 32% stolen, and their rows are left out.

Seconds until an agent has its tree. The limit is the floor's p99 for the same merge:

| Run | Agents | Failed | p50 | p90 | p99 | Last | CPU time / cores | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | 3,000 | 0 | 41.4 | 47.2 | 53.2 | 61.8 | 37.9 |  |  |
| Weir 1 | 3,000 | 0 | 60.7 | 68 | 76.8 | 81.8 | 56.8 | 53.2 | 1.44 |
| Floor 2 | 3,000 | 0 | 41.3 | 47.4 | 55.5 | 65 | 38 |  |  |
| Weir 2 | 3,000 | 0 | 66.1 | 74 | 85.2 | 92.7 | 61.4 | 55.5 | 1.53 |
| Floor 3 | 3,000 | 0 | 41.1 | 46.8 | 54 | 62 | 37.5 |  |  |
| Weir 3 | 3,000 | 0 | 70.6 | 78.9 | 96.9 | 101 | 64.9 | 54 | 1.79 |
| Floor, 200 | 200 | 0 | 1.98 | 2.5 | 3.03 | 3.21 | 1.69 |  |  |
| Weir, 200 | 200 | 0 | 3.94 | 4.69 | 6.1 | 6.5 | 2.7 | 3.03 | 2.02 |

Seconds until a phase had ended for 50% / 90% / all agents:

| Run | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 |  |  |  |  | 40.7 / 46.6 / 61.7 | 41.1 / 46.9 / 61.7 |  |  |
| Weir 1 | 1.4 / 1.8 / 2.2 | 5.9 / 12.7 / 33.1 | 26.7 / 31.6 / 41.7 | 30.2 / 38.4 / 51.8 | 57.1 / 65.0 / 81.2 | 59.1 / 66.8 / 81.2 | 59.3 / 67.0 / 81.4 | 60.2 / 67.7 / 81.6 |
| Floor 2 |  |  |  |  | 40.0 / 46.6 / 64.6 | 41.2 / 47.3 / 64.6 |  |  |
| Weir 2 | 1.1 / 3.6 / 4.7 | 6.0 / 11.2 / 34.6 | 27.1 / 31.1 / 42.9 | 33.0 / 39.0 / 53.7 | 61.9 / 70.6 / 86.0 | 64.1 / 72.0 / 89.3 | 64.4 / 72.4 / 89.9 | 65.6 / 73.5 / 92.2 |
| Floor 3 |  |  |  |  | 40.3 / 45.8 / 61.9 | 41.0 / 46.7 / 61.9 |  |  |
| Weir 3 | 2.4 / 4.5 / 5.6 | 7.4 / 12.3 / 38.0 | 30.2 / 34.1 / 46.7 | 36.5 / 41.9 / 62.7 | 66.9 / 75.7 / 99.6 | 68.7 / 76.8 / 99.7 | 69.1 / 77.2 / 100.0 | 70.0 / 78.3 / 100.9 |
| Floor, 200 |  |  |  |  | 1.9 / 2.4 / 3.1 | 2.0 / 2.4 / 3.2 |  |  |
| Weir, 200 | 0.1 / 0.4 / 0.5 | 0.5 / 0.7 / 0.8 | 2.4 / 2.8 / 4.5 | 2.5 / 2.8 / 4.6 | 3.8 / 4.5 / 6.2 | 3.8 / 4.5 / 6.2 | 3.8 / 4.6 / 6.3 | 3.9 / 4.6 / 6.3 |

The machines' time until p90, or until their own end:

| Run | Machines | User | Kernel | Stolen | Disk wait | Idle | Disk busy | MB/s received | MB/s sent | MB/s read | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | Agents | 14% | 75% | 9% | 2% | 0% | 96% | 35 | 34.2 | 194 | 226 |
| Weir 1 | Agents | 22% | 68% | 8% | 1% | 2% | 43% | 23.7 | 23.8 | 132 | 156 |
| Weir 1 | Server 0 | 4% | 8% | 11% | 0% | 77% | 5% | 0.303 | 3.4 | 0.0209 | 0.656 |
| Weir 1 | Server 1 | 3% | 8% | 35% | 1% | 54% | 14% | 0.26 | 2.48 | 0.0132 | 0.643 |
| Weir 1 | Server 2 | 4% | 5% | 1% | 0% | 89% | 2% | 0.545 | 2.92 | 0.0113 | 0.654 |
| Floor 2 | Agents | 13% | 75% | 9% | 2% | 1% | 98% | 32.4 | 31.7 | 189 | 224 |
| Weir 2 | Agents | 20% | 69% | 8% | 1% | 2% | 45% | 20.5 | 20.5 | 131 | 142 |
| Weir 2 | Server 0 | 4% | 7% | 3% | 0% | 85% | 3% | 1.16 | 6.84 | 0.0468 | 1.79 |
| Weir 2 | Server 1 | 3% | 6% | 6% | 0% | 85% | 3% | 0.505 | 6.46 | 0.0882 | 2.07 |
| Weir 2 | Server 2 | 5% | 7% | 7% | 0% | 80% | 3% | 0.502 | 2.71 | 0.0283 | 2.14 |
| Floor 3 | Agents | 14% | 75% | 10% | 1% | 1% | 99% | 36 | 35 | 187 | 228 |
| Weir 3 | Agents | 20% | 67% | 8% | 1% | 3% | 42% | 20.9 | 21 | 123 | 136 |
| Weir 3 | Server 0 | 4% | 7% | 7% | 0% | 81% | 3% | 1.02 | 9.06 | 0.0904 | 0.617 |
| Weir 3 | Server 1 | 3% | 8% | 29% | 0% | 59% | 10% | 0.353 | 4.51 | 0.0318 | 0.614 |
| Weir 3 | Server 2 | 5% | 8% | 14% | 0% | 73% | 6% | 0.446 | 3.61 | 0.046 | 0.613 |
| Floor, 200 | Agents | 16% | 62% | 11% | 3% | 9% | 57% | 44.7 | 42.8 | 12.4 | 293 |
| Weir, 200 | Agents | 19% | 45% | 8% | 2% | 27% | 22% | 22.9 | 22.7 | 10.8 | 156 |
| Weir, 200 | Server 0 | 10% | 13% | 26% | 0% | 50% | 7% | 0.67 | 18.8 | 0.231 | 1.23 |
| Weir, 200 | Server 1 | 4% | 8% | 11% | 0% | 76% | 5% | 1.04 | 13.6 | 0.0201 | 1.04 |
| Weir, 200 | Server 2 | 6% | 7% | 1% | 0% | 86% | 5% | 0.793 | 19.2 | 0.104 | 1.05 |

The machines that ended first and last, for each agent:

| Run | Tenth | End, s | Calibration, ms | CPU-s | MB received | MB sent | Stolen | Disk wait | Idle | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | First | 35.3 | 41.1 | 4.2 | 98.3 | 85.7 | 8% | 2% | 1% |  |  |  |  | 34.2 | 0.5 |  |  |
| Floor 1 | Last | 50.7 | 50.3 | 5.8 | 97.2 | 100 | 12% | 1% | 0% |  |  |  |  | 49.6 | 0.2 |  |  |
| Weir 1 | First | 55.3 | 41 | 6.59 | 98.3 | 108 | 8% | 1% | 2% | 1.2 | 4.4 | 18.7 | 3.6 | 22.2 | 2.0 | 0.3 | 0.8 |
| Weir 1 | Last | 72.8 | 50 | 8.46 | 98.4 | 84.5 | 10% | 1% | 1% | 1.3 | 7.5 | 20.2 | 5.1 | 32.3 | 2.8 | 0.3 | 1.4 |
| Floor 2 | First | 35.2 | 42.2 | 4.22 | 91.1 | 80.5 | 8% | 1% | 1% |  |  |  |  | 34.3 | 0.5 |  |  |
| Floor 2 | Last | 51.5 | 47.3 | 5.76 | 90.6 | 92.6 | 14% | 2% | 1% |  |  |  |  | 50.2 | 0.8 |  |  |
| Weir 2 | First | 59.6 | 42 | 7.11 | 91.3 | 101 | 7% | 1% | 2% | 1.7 | 3.7 | 18.4 | 5.3 | 25.0 | 1.3 | 0.4 | 1.0 |
| Weir 2 | Last | 79.3 | 47.5 | 9.12 | 91.2 | 72.9 | 11% | 1% | 2% | 1.8 | 6.0 | 20.9 | 6.8 | 37.4 | 3.2 | 0.4 | 1.4 |
| Floor 3 | First | 33.8 | 38.3 | 4.05 | 99.2 | 84.1 | 9% | 1% | 0% |  |  |  |  | 33.0 | 0.3 |  |  |
| Floor 3 | Last | 49.9 | 50.2 | 5.59 | 98.6 | 101 | 13% | 2% | 1% |  |  |  |  | 48.6 | 0.9 |  |  |
| Weir 3 | First | 64.1 | 41.5 | 7.52 | 100 | 120 | 7% | 1% | 4% | 2.3 | 4.3 | 21.0 | 5.8 | 25.7 | 1.3 | 0.4 | 1.0 |
| Weir 3 | Last | 85.8 | 47.1 | 9.68 | 99.2 | 81.3 | 12% | 1% | 2% | 2.4 | 6.6 | 22.8 | 8.3 | 39.8 | 2.1 | 0.5 | 1.4 |
| Floor, 200 | First | 1.59 | 39.6 | 2.58 | 90 | 81.7 | 8% | 3% | 9% |  |  |  |  | 1.5 | 0.0 |  |  |
| Floor, 200 | Last | 2.78 | 47.3 | 3.87 | 90.3 | 91.5 | 22% | 2% | 7% |  |  |  |  | 2.7 | 0.0 |  |  |
| Weir, 200 | First | 3.2 | 41.5 | 4.61 | 90.4 | 137 | 3% | 2% | 23% | 0.0 | 0.2 | 1.7 | 0.1 | 1.0 | 0.1 | 0.0 | 0.0 |
| Weir, 200 | Last | 5.22 | 49.8 | 5.48 | 90.2 | 62 | 23% | 4% | 21% | 0.3 | 0.4 | 2.3 | 0.1 | 1.9 | 0.1 | 0.0 | 0.1 |

Seconds for a request beside the storm, p50 / p99:

| Run | Small push | Ref read | Blob read |
| --- | --- | --- | --- |
| Weir 1 | 0.191 / 0.48 | 0.00705 / 0.063 | 0.00371 / 0.0341 |
| Weir 2 | 0.173 / 0.325 | 0.00568 / 0.0236 | 0.00307 / 0.0155 |
| Weir 3 | 0.215 / 0.654 | 0.00821 / 0.077 | 0.00413 / 0.044 |
| Weir, 200 | 0.202 / 0.366 | 0.00629 / 0.0361 | 0.00303 / 0.0156 |

The whole machines' counters, for each agent:

| Run | CPU-s | Memory, MB | MB read | MB written | Write requests | MB received | MB sent | Connections opened | Servers' MB sent | Servers' CPU-ms | Servers' connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | 5.07 | 33.7 | 544 | 634 | 24,168 | 97.7 | 97.8 | 5 | 0.357 | 20.5 | 1.04 |
| Weir 1 | 7.59 | 124 | 549 | 654 | 24,224 | 98.4 | 98.8 | 30.1 | 0.229 | 71.5 | 2.37 |
| Floor 2 | 5.09 | 31.1 | 532 | 633 | 25,213 | 90.6 | 90.6 | 5 | 0.424 | 24.8 | 1.04 |
| Weir 2 | 8.22 | 121 | 591 | 642 | 24,278 | 91.6 | 91.9 | 30.7 | 0.439 | 78.6 | 3.31 |
| Floor 3 | 5.01 | 33.6 | 517 | 633 | 26,009 | 99 | 99 | 5 | 0.292 | 21.5 | 1.03 |
| Weir 3 | 8.69 | 124 | 594 | 656 | 24,502 | 99.9 | 100 | 36.3 | 0.503 | 94.1 | 3.45 |
| Floor, 200 | 3.39 | 28.6 | 25.9 | 617 | 26,022 | 90.3 | 89 | 5 | 1.65 | 24.8 | 1.09 |
| Weir, 200 | 5.44 | 103 | 44 | 634 | 24,439 | 90.2 | 89.6 | 29.1 | 1.3 | 121 | 5.62 |

Before the clock starts, the branch's push takes 3.5 to 4.6 s (13.5 s before the storm of 200), and the merge's 0.2 s. The voters build the bundles meanwhile; the floor's servers take about 5 s to build their streams.
The servers' counters include the observer's pushes and the polls, and in the floor's rows the idle voters on the same machines.

### What binds now
1. **The agents' cores.** They are idle for 2 to 3% of the time, and two thirds of it is the kernel's. The voters send 0.2 to 0.5 MB for each agent, under 0.6% of the bytes, and are mostly idle. Distribution among 3,000 hosts is not the limit:
   two machines took 50 and 59 s with a slightly earlier build, and the median agent of 200 machines 61 to 71 s.
2. **Weir needs 1.5 to 1.7 times the floor's CPU time,** and p99 is 1.44, 1.53 and 1.79 times the floor's. It writes 1.01 to 1.04 times the floor's bytes, with as many requests.
   Half of the agents have spent 27 to 30 s when they have their bytes, and write no file before that; the floor's disk is busy throughout, and Weir's for 43% of the time. Serving others, the tunnel and the plan are in those seconds. This run had no profile that divides them.
3. **The floor itself is 54 s at p99, and not the 20 to 30 s that were estimated,** because of the cold bases and the cost of a disk request on these VMs. So the ratio meets its target of 2, and the target's estimate of 50 s is below this floor.
   With a cached tree and one agent a machine, the floor takes 3.0 s and Weir 6.1 s: 2.02 times, in one storm. There Weir's cores are idle for 27% of the time, since its phases follow each other.

**Why the last were last.** They are slower machines. The last tenth needed 1.28 times the first tenth's CPU time for the same files, took 1.13 to 1.22 times as long for the fixed computation, and lost 10 to 12% of their time to the hypervisor, against 7 to 8%.
They sent fewer bytes than the first tenth, and were as rarely idle. A machine's end in Weir's storm correlates with its end in the floor's (0.54 to 0.65). The tail from p90 to the last is 14 to 22 s, and the floor's 15 to 18 s.
My guess from two machines, that the floor's p99 would be a slow disk's, was wrong here: the last tenth waited for the disk for 1 to 2% of the time.

**Unexplained: each of Weir's storms was slower than the one before,** at 61, 66 and 71 s for half of the agents, while the floor stayed at 41 s. The CPU time rose from 7.6 to 8.7 s for each agent, `history` from 1.4 to 2.4 s, and the retries of all agents
from 0 to 151 and 365. The workspaces and the cluster were not renewed between the storms, so state that accumulates in either is the first suspect. The bundles of earlier merges in the host stores, and a disk that is over 90% full, are candidates.

Against 0.5.0's 351 s with default settings, the worst storm is 3.6 times as fast. That run was on other VMs of the same kind, with default workspaces and no site, so the gain belongs to the site, `--agent` and this release's code together.

**Not run with this build:** a storm without a site, default workspaces, `art`, Git, a fault at the peak, 500 machines, and the other traffic of `fleet`.

## The slowdown from storm to storm
**Question.** Why was each storm slower than the one before, and what fills the first 27 s? It needs 15 trees that exceed a machine's memory, on a virtual disk. Two agent machines are enough.

Commit 469ea38b, with the options above and four merges in a row. `perf` ran on one machine in the first and the last.

| Storm | p50, s | Last, s | CPU-s for each agent | `blobs` had ended for half, s | `files`, s | Write requests |
|---|---|---|---|---|---|---|
| 1 | 48.0 | 58.7 | 6.9 | 20.6 | 47.4 | 26,200 |
| 2 | 50.3 | 59.4 | 7.1 | 19.8 | 49.9 | 27,000 |
| 3 | 57.7 | 69.4 | 8.0 | 21.1 | 57.4 | 27,100 |
| 4 | 56.1 | 62.6 | 7.6 | 20.1 | 55.6 | 27,300 |

**Both suspects were wrong.** After four storms a host store had 91 MB, and 98 after two; the disk was 74% full as after the first, and 99% of a sample of files had one extent. Only the writing of files grew, in the kernel:
for each agent `pread` rose from 201 to 338 ms, `ftruncate` from 139 to 230, and reclaim and writeback from 940 to 1,070. On four other machines [the floor slowed down in the same way](storm-floor.md#a-second-authors-attempt), though on 200 it had not. The kernel's cause is not known.

The profile of the first storm, in CPU-milliseconds for each agent:

| Seconds | All | The largest parts |
|---|---|---|
| 0 to 3 | 395 | The status of files 150 |
| 3 to 20, the download | 2,080 | libcrypto 553, where the ciphers and digests of 95 MB need about 150; the tunnel 200; libc 138; reclaim and writeback 171; storing pieces 65 |
| 20 to 62, the files | 5,530 | Reclaim and writeback 939; `posix_fadvise` 657; opening each file twice 583, and closing it 191; `pwrite` 470; SHA-1 405; `pread` 201; `ftruncate` 139; leases 115. The benchmark's own check has 459 |

## With trees in bundles, and few connections
**Question.** Two agent machines first: do the faults, the storm without a site, default workspaces and `art` run at all, and what does an agent cost now?
Then 200, since only they have the links and the count of hosts: does the p99 hold with a tenth of the hosts faulty and a voter gone, does a storm without a site run at the links' rate, and how near to the floor are lone agents and `art`?

### Two machines
Commit 5b0294a7. Fifteen agents on each took 43 s at p50 and 45 s at most, and the floor 35 and 38.5: 1.17 times, with 5.65 CPU-seconds against 4.49, and 7 connections for each agent. In the profile, libcrypto fell from 985 ms to 649.
The gains of the single changes are in [the agent's critical path](agent-critical-path.md), [the piece scheduler](piece-scheduler.md) and [tree bundles](tree-bundles.md). Half of the peers are on the same machine here, so this ratio was too good a guess for 200.

### 200 machines
Commit 6753d95d, with the machines, plan and options of [the earlier run](#3000-agents), but **another, slower set of VMs**: the fixed computation took 49 to 59 ms against 38 to 50, and the floor 52 s at p50 against 41. Compare the ratios, and not the seconds.
No sync failed, and every file was hashed. Each row is one storm.

| Run | Differs in |
|---|---|
| 1, 2 | Nothing: 3,000 agents, a site, `--agent`. The order was Weir 1, Floor 1, Weir 2, Floor 2 |
| Faults | A tenth of the agents' daemons were killed, paused, stalled for 10 s in each write, or changed a byte of each, in equal shares. One voter was paused until the end. The signals came 12 s after the merge, or 1.5 s with 200 agents. Agents whose daemon got one are in no percentile. `perf` ran on one machine |
| No site | Only the voters send |
| 200 | One agent on each machine. In the first, Weir's bases were not cached and most of the floor's were. The third floor is the limit of the default workspaces and of the faults, which had its merge |
| 200, default | Workspaces without `--agent`, half an hour before their floor |
| `art` | 200 agents, of which each writes about 2.9 GB and receives 1.5 GB. The floor read half of its bases from the disk, and Weir a twelfth, which favours Weir. The branch's push took 22 s |

Seconds until an agent has its tree. The limit is the floor's p99 for the same merge:

| Run | Agents | Failed | p50 | p90 | p99 | Last | CPU time / cores | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | 3,000 | 0 | 51.6 | 58.8 | 70.1 | 74.7 | 43.5 |  |  |
| Weir 1 | 3,000 | 0 | 69.2 | 78.5 | 111 | 129 | 60.6 | 70.1 | 1.59 |
| Floor 2 | 3,000 | 0 | 51.6 | 57.1 | 65.6 | 80.1 | 41.9 |  |  |
| Weir 2 | 3,000 | 0 | 72.8 | 79.7 | 113 | 149 | 65.2 | 65.6 | 1.72 |
| Weir, faults | 3,000 | 0 | 77.1 | 83.4 | 94.9 | 96 | 66.3 |  |  |
| Floor, 200, first | 200 | 0 | 2.35 | 3.17 | 5.02 | 6.44 | 2.04 |  |  |
| Weir, 200, first | 200 | 0 | 5.12 | 5.84 | 7.98 | 10.9 | 3.69 | 5.02 | 1.59 |
| Floor, 200, second | 200 | 0 | 2 | 2.45 | 3.59 | 4.02 | 1.78 |  |  |
| Weir, 200, second | 200 | 0 | 4.85 | 5.59 | 7.3 | 7.91 | 3.13 | 3.59 | 2.04 |
| Floor, 200, third | 200 | 0 | 1.94 | 2.4 | 3.88 | 4.26 | 1.7 |  |  |
| Weir, 200, default | 200 | 0 | 4.27 | 4.79 | 5.52 | 6.95 | 3.12 | 3.88 | 1.42 |
| Weir, 200, faults | 200 | 0 | 5.39 | 6.8 | 9 | 9.85 | 3.18 | 3.88 | 2.32 |
| Weir, no site | 3,000 | 0 | 96.5 | 170 | 217 | 237 | 67.4 |  |  |
| Floor, `art` | 200 | 0 | 19.2 | 24.8 | 27.1 | 29.3 | 14.3 |  |  |
| Weir, `art` | 200 | 0 | 32.4 | 34.2 | 38.4 | 46.2 | 17.8 | 27.1 | 1.42 |

Seconds until a phase had ended for 50% / 90% / all agents:

| Run | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 |  |  |  |  | 48.3 / 55.4 / 69.2 | 51.3 / 58.6 / 74.7 |  |  |
| Weir 1 | 1.2 / 2.3 / 3.5 | 5.2 / 13.7 / 29.0 | 24.7 / 28.1 / 44.0 | 28.1 / 34.2 / 56.4 | 62.3 / 73.1 / 127.8 | 67.5 / 76.7 / 127.8 | 67.7 / 76.9 / 127.9 | 68.8 / 78.1 / 128.1 |
| Floor 2 |  |  |  |  | 47.8 / 54.1 / 76.7 | 51.5 / 57.0 / 80.0 |  |  |
| Weir 2 | 1.3 / 2.1 / 3.9 | 3.5 / 6.7 / 19.7 | 26.0 / 27.7 / 45.2 | 28.8 / 33.4 / 53.5 | 65.6 / 73.7 / 143.3 | 70.4 / 77.1 / 145.5 | 70.7 / 77.5 / 145.8 | 72.2 / 79.1 / 147.9 |
| Weir, faults | 1.3 / 2.3 / 3.5 | 4.4 / 6.4 / 22.9 | 30.3 / 31.6 / 35.9 | 34.5 / 38.3 / 52.1 | 70.2 / 78.1 / 95.2 | 74.7 / 81.6 / 95.3 | 75.0 / 81.9 / 95.6 | 76.6 / 83.0 / 95.9 |
| Floor, 200, first |  |  |  |  | 2.3 / 3.1 / 6.4 | 2.3 / 3.1 / 6.4 |  |  |
| Weir, 200, first | 0.1 / 0.3 / 0.3 | 0.5 / 0.6 / 0.9 | 3.3 / 3.4 / 3.6 | 3.4 / 3.5 / 3.7 | 4.9 / 5.6 / 10.3 | 5.0 / 5.6 / 10.3 | 5.0 / 5.7 / 10.4 | 5.1 / 5.8 / 10.6 |
| Floor, 200, second |  |  |  |  | 1.9 / 2.4 / 3.9 | 2.0 / 2.4 / 4.0 |  |  |
| Weir, 200, second | 0.1 / 0.3 / 0.4 | 0.4 / 0.6 / 0.7 | 2.9 / 3.4 / 3.4 | 3.0 / 3.4 / 3.6 | 4.7 / 5.4 / 7.7 | 4.7 / 5.4 / 7.7 | 4.7 / 5.4 / 7.8 | 4.8 / 5.5 / 7.8 |
| Floor, 200, third |  |  |  |  | 1.9 / 2.3 / 4.2 | 1.9 / 2.4 / 4.2 |  |  |
| Weir, 200, default | 0.3 / 0.3 / 0.6 | 0.3 / 0.4 / 0.7 | 3.0 / 3.2 / 4.2 | 3.1 / 3.3 / 4.4 | 4.1 / 4.5 / 6.6 | 4.1 / 4.6 / 6.7 | 4.1 / 4.6 / 6.7 | 4.2 / 4.7 / 6.8 |
| Weir, 200, faults | 0.1 / 0.2 / 0.3 | 0.5 / 1.4 / 2.2 | 3.4 / 4.7 / 7.6 | 3.5 / 4.9 / 7.7 | 5.1 / 6.6 / 9.7 | 5.1 / 6.7 / 9.7 | 5.1 / 6.7 / 9.7 | 5.2 / 6.7 / 9.8 |
| Weir, no site | 14.9 / 23.0 / 25.9 | 40.3 / 55.3 / 61.3 | 91.3 / 158.9 / 179.7 | 92.1 / 161.2 / 195.8 | 95.9 / 168.0 / 232.2 | 96.0 / 169.1 / 235.8 | 96.1 / 169.2 / 236.1 | 96.1 / 169.8 / 237.0 |
| Floor, `art` |  |  |  |  | 19.2 / 24.8 / 29.2 | 19.2 / 24.8 / 29.2 |  |  |
| Weir, `art` | 0.1 / 0.1 / 0.2 | 0.3 / 0.4 / 0.6 | 29.4 / 30.6 / 38.0 | 29.6 / 30.7 / 38.2 | 32.2 / 34.0 / 45.0 | 32.2 / 34.1 / 45.9 | 32.2 / 34.1 / 45.9 | 32.3 / 34.2 / 46.1 |

The machines' time until p90, or until their own end:

| Run | Machines | User | Kernel | Stolen | Disk wait | Idle | Disk busy | MB/s received | MB/s sent | MB/s read | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | Agents | 13% | 69% | 9% | 7% | 2% | 97% | 28.3 | 27.9 | 158 | 182 |
| Weir 1 | Agents | 19% | 63% | 8% | 7% | 3% | 58% | 20.9 | 20.9 | 116 | 138 |
| Weir 1 | Server 0 | 4% | 6% | 1% | 0% | 89% | 2% | 0.987 | 4.23 | 0.0398 | 0.568 |
| Floor 2 | Agents | 13% | 67% | 8% | 10% | 2% | 99% | 26.7 | 26.4 | 158 | 183 |
| Weir 2 | Agents | 19% | 65% | 7% | 6% | 3% | 56% | 18.6 | 18.7 | 117 | 130 |
| Weir 2 | Server 0 | 4% | 6% | 2% | 0% | 88% | 3% | 0.395 | 2.79 | 0.0533 | 1.89 |
| Weir, faults | Agents | 19% | 66% | 7% | 5% | 4% | 53% | 19.2 | 19.2 | 114 | 127 |
| Weir, faults | Server 0 | 5% | 7% | 1% | 0% | 87% | 2% | 0.938 | 6.45 | 0.00263 | 0.901 |
| Floor, 200, first | Agents | 16% | 59% | 7% | 13% | 5% | 78% | 36.9 | 35.3 | 44.5 | 244 |
| Weir, 200, first | Agents | 16% | 48% | 5% | 2% | 28% | 37% | 17.5 | 17.5 | 93.1 | 123 |
| Weir, 200, first | Server 0 | 11% | 8% | 1% | 0% | 79% | 3% | 0.582 | 8.29 | 0.00351 | 0.829 |
| Floor, 200, second | Agents | 18% | 63% | 8% | 5% | 5% | 67% | 43.6 | 42.3 | 19.3 | 295 |
| Weir, 200, second | Agents | 17% | 43% | 4% | 5% | 31% | 27% | 18.1 | 18.1 | 9.89 | 130 |
| Weir, 200, second | Server 0 | 11% | 9% | 2% | 0% | 78% | 3% | 0.426 | 7.44 | 0.0022 | 0.858 |
| Floor, 200, third | Agents | 18% | 62% | 10% | 4% | 6% | 65% | 39.8 | 38.5 | 12.2 | 303 |
| Weir, 200, default | Agents | 24% | 46% | 5% | 4% | 21% | 30% | 18.3 | 18.3 | 5.95 | 204 |
| Weir, 200, default | Server 0 | 11% | 8% | 0% | 0% | 81% | 3% | 0.517 | 7.65 | 0 | 0.832 |
| Weir, 200, faults | Agents | 15% | 34% | 4% | 3% | 45% | 21% | 14.3 | 14.8 | 5.89 | 108 |
| Weir, 200, faults | Server 0 | 11% | 8% | 2% | 0% | 79% | 3% | 2.68 | 13.1 | 0.00181 | 0.754 |
| Weir, no site | Agents | 8% | 34% | 6% | 5% | 48% | 34% | 9.14 | 0.0584 | 79.4 | 62.8 |
| Weir, no site | Server 0 | 18% | 29% | 5% | 0% | 48% | 3% | 1.62 | 520 | 0.0244 | 0.701 |
| Weir, no site | Server 1 | 16% | 28% | 5% | 0% | 51% | 3% | 1.63 | 515 | 0.011 | 0.506 |
| Weir, no site | Server 2 | 16% | 28% | 7% | 0% | 48% | 3% | 1.62 | 509 | 0.00282 | 0.872 |
| Floor, `art` | Agents | 15% | 56% | 16% | 3% | 11% | 43% | 77 | 70.9 | 79.5 | 150 |
| Weir, `art` | Agents | 15% | 37% | 6% | 3% | 38% | 10% | 47 | 47 | 7 | 128 |
| Weir, `art` | Server 0 | 4% | 6% | 0% | 0% | 89% | 3% | 0.312 | 18.3 | 0.016 | 0.643 |

The machines that ended first and last, for each agent:

| Run | Tenth | End, s | Calibration, ms | CPU-s | MB received | MB sent | Stolen | Disk wait | Idle | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | First | 43.9 | 51.1 | 5.02 | 98.4 | 92.7 | 9% | 4% | 1% |  |  |  |  | 41.7 | 1.7 |  |  |
| Floor 1 | Last | 63.4 | 56.1 | 6.73 | 97.8 | 102 | 10% | 8% | 2% |  |  |  |  | 59.2 | 3.8 |  |  |
| Weir 1 | First | 61.1 | 53.5 | 6.95 | 97.4 | 111 | 7% | 5% | 3% | 1.2 | 4.9 | 18.1 | 3.2 | 28.1 | 3.3 | 0.2 | 1.2 |
| Weir 1 | Last | 94.2 | 58.9 | 9.18 | 97.1 | 76.2 | 18% | 7% | 2% | 1.5 | 7.0 | 19.0 | 5.6 | 51.6 | 6.0 | 0.3 | 1.8 |
| Floor 2 | First | 42.7 | 50.7 | 4.89 | 90.8 | 85.1 | 8% | 5% | 1% |  |  |  |  | 41.2 | 1.0 |  |  |
| Floor 2 | Last | 62.3 | 56.1 | 6.46 | 90.6 | 91.3 | 9% | 11% | 2% |  |  |  |  | 58.2 | 3.8 |  |  |
| Weir 2 | First | 64.6 | 49.5 | 7.39 | 90.2 | 110 | 6% | 4% | 4% | 1.2 | 2.5 | 21.5 | 3.1 | 29.0 | 4.1 | 0.3 | 1.1 |
| Weir 2 | Last | 91.4 | 55.4 | 9.53 | 90.1 | 65.2 | 16% | 3% | 2% | 1.3 | 3.6 | 23.2 | 4.3 | 52.2 | 4.0 | 0.4 | 1.6 |
| Floor, 200, second | First | 1.62 | 51.1 | 2.68 | 88.4 | 80.4 | 7% | 4% | 7% |  |  |  |  | 1.6 | 0.0 |  |  |
| Floor, 200, second | Last | 2.9 | 57.3 | 4.08 | 88.6 | 80.6 | 14% | 11% | 5% |  |  |  |  | 2.8 | 0.1 |  |  |
| Weir, 200, second | First | 4.25 | 49.2 | 5.45 | 88.4 | 119 | 2% | 4% | 30% | 0.1 | 0.3 | 2.2 | 0.1 | 1.5 | 0.0 | 0.0 | 0.0 |
| Weir, 200, second | Last | 6.05 | 56.2 | 6.81 | 88.4 | 71.2 | 15% | 7% | 22% | 0.2 | 0.3 | 2.6 | 0.1 | 2.5 | 0.0 | 0.0 | 0.1 |
| Weir, no site | First | 80 | 50.1 | 6.91 | 88.4 | 0.405 | 4% | 7% | 24% | 10.9 | 14.4 | 13.8 | 0.9 | 5.5 | 1.3 | 0.1 | 0.3 |
| Weir, no site | Last | 199 | 53.2 | 10.7 | 88.5 | 0.69 | 13% | 3% | 44% | 18.3 | 25.8 | 101.2 | 3.6 | 13.3 | 1.8 | 0.2 | 0.5 |
| Floor, `art` | First | 14.2 | 55.5 | 21.2 | 1,509 | 810 | 13% | 3% | 9% |  |  |  |  | 14.1 | 0.0 |  |  |
| Floor, `art` | Last | 25.7 | 60.2 | 28.7 | 1,509 | 1,457 | 17% | 3% | 23% |  |  |  |  | 25.6 | 0.0 |  |  |
| Weir, `art` | First | 31.1 | 50.8 | 33.3 | 1,532 | 1,761 | 5% | 1% | 41% | 0.1 | 0.3 | 28.4 | 0.1 | 2.1 | 0.0 | 0.0 | 0.1 |
| Weir, `art` | Last | 36.5 | 57.4 | 35.3 | 1,530 | 1,149 | 15% | 6% | 31% | 0.1 | 0.3 | 30.8 | 0.1 | 4.9 | 0.1 | 0.0 | 0.1 |

Seconds for a request beside the storm, p50 / p99:

| Run | Small push | Ref read | Blob read |
| --- | --- | --- | --- |
| Weir 1 | 0.249 / 0.502 | 0.00644 / 0.0471 | 0.00318 / 0.024 |
| Weir 2 | 0.236 / 0.355 | 0.006 / 0.0165 | 0.00305 / 0.0104 |
| Weir, faults | 0.265 / 0.861 | 0.00788 / 0.045 | 0.0037 / 0.0207 |
| Weir, 200, first | 0.263 / 0.348 | 0.00578 / 0.0158 | 0.00305 / 0.00937 |
| Weir, 200, second | 0.261 / 0.409 | 0.0066 / 0.0199 | 0.00309 / 0.0117 |
| Weir, 200, default | 0.227 / 0.403 | 0.00589 / 0.0161 | 0.00324 / 0.0112 |
| Weir, 200, faults | 0.242 / 0.3 | 0.00579 / 0.0152 | 0.00272 / 0.00849 |
| Weir, no site | 0.444 / 0.951 | 0.0207 / 0.0887 | 0.00928 / 0.0401 |
| Weir, `art` | 0.23 / 0.316 | 0.00526 / 0.0195 | 0.00289 / 0.0149 |

The whole machines' counters, for each agent:

| Run | CPU-s | Memory, MB | MB read | MB written | Write requests | MB received | MB sent | Connections opened | Servers' MB sent | Servers' CPU-ms | Servers' connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | 5.81 | 33.5 | 548 | 634 | 24,677 | 97.9 | 97.9 | 5 | 0.351 | 30.6 | 1.04 |
| Weir 1 | 8.13 | 104 | 548 | 652 | 25,468 | 97.4 | 97.5 | 10.8 | 0.347 | 118 | 5.6 |
| Floor 2 | 5.6 | 31.4 | 539 | 632 | 25,513 | 90.9 | 90.9 | 5 | 0.437 | 24.4 | 1.04 |
| Weir 2 | 8.75 | 107 | 577 | 641 | 25,662 | 90.4 | 90.7 | 7.73 | 0.38 | 121 | 2.8 |
| Weir, faults | 8.87 | 99.4 | 591 | 655 | 25,984 | 98.6 | 98.8 | 9.82 | 0.381 | 76.5 | 3.86 |
| Floor, 200, first | 4.11 | 30.6 | 113 | 624 | 25,684 | 90.5 | 89.2 | 5 | 1.66 | 34.3 | 1.12 |
| Weir, 200, first | 7.44 | 95.8 | 484 | 644 | 26,188 | 90.2 | 90.1 | 10.3 | 0.873 | 159 | 5.45 |
| Floor, 200, second | 3.57 | 30 | 40.4 | 626 | 26,389 | 88.8 | 87.5 | 5 | 1.58 | 21.3 | 1.09 |
| Weir, 200, second | 6.3 | 102 | 49.1 | 647 | 26,876 | 88.5 | 88.4 | 10.5 | 0.732 | 140 | 5.42 |
| Floor, 200, third | 3.42 | 27 | 24.7 | 628 | 27,044 | 79.1 | 78 | 5 | 1.4 | 21 | 1.09 |
| Weir, 200, default | 6.27 | 241 | 25.7 | 894 | 20,465 | 78.8 | 78.6 | 10.4 | 0.596 | 105 | 5.29 |
| Weir, 200, faults | 6.37 | 104 | 34.9 | 624 | 26,665 | 79 | 78.2 | 11.9 | 1.81 | 164 | 7.04 |
| Weir, no site | 9.08 | 36.1 | 796 | 643 | 27,001 | 88.5 | 0.74 | 3.22 | 88.9 | 672 | 4.02 |
| Floor, `art` | 28.7 | 229 | 1,561 | 2,950 | 18,196 | 1,512 | 1,487 | 5 | 30.9 | 200 | 1.28 |
| Weir, `art` | 35.9 | 180 | 234 | 4,225 | 25,142 | 1,531 | 1,533 | 22.2 | 11.5 | 708 | 11.7 |

### What binds now
1. **At 3,000, still the agents' cores,** which are idle for 3% of the time. Weir needs 1.40 and 1.56 times the floor's CPU time, against 1.50 to 1.73 before, and half of the agents end after 1.34 and 1.41 times the floor's, against 1.47 to 1.72.
   p99 is 1.59 and 1.72 times the floor's, which is no better than before. An agent opens 8 to 11 connections in place of 30 to 36.
2. **The last machines lost their cores to the hypervisor.** From p90 to the last is 50 and 69 s, and 16 and 23 s for the floor. Of the six last machines of Weir 1, each had lost 47 to 120 of its 258 core-seconds to the hypervisor, and the floor's six 8 to 15 of 150.
   Mostly other machines were last in each storm, and the storm with faults, which met no such machine, had the best p99. So with 200 machines p99 is the time of the third worst machine, and two storms cannot separate the designs there.
   It happened in two of Weir's three storms and in neither of the floor's, so Weir may provoke it, for instance by touching more memory. That was not tested.
3. **Faults cost little at 3,000:** p50 and p90 are 6% and 5% above those of the storm before, and the voters send no more. With 200 agents p99 was 9.0 s, against 8.0 and 7.3 without faults, on other merges.
4. **Without a site the links bind.** Each voter sent 509 to 520 MB/s until p90. At the 575 MB/s of earlier runs, the 267 GB need 155 s. The last download ended after 180 s, 1.16 times that, but p99 is 217 s, **1.40 times, which misses 1.2**:
   the last tenth of the machines took 101 s for `blobs` against 14, and then had 15 trees to write at once. Half of the agents had ended at 0.44 of p99, with 3.2 connections each, and a small push took 0.95 s at p99.
5. **A lone agent waits for its bytes.** `blobs` takes 2.5 to 2.8 s for 90 MB, in which the floor finishes everything, and the cores are idle for 30% of the time. p50 is 2.2 and 2.4 times the floor's, and p99 1.59 and **2.04** times.
   Two machines needed 1.3 s for `blobs`, so about half of it may be the depth of the trees of hosts. For `art` it is 29 of 32 s, at 52 MB/s where the floor moves 77. These two downloads are the next thing to tune.

A profile of one machine in the storm with faults had, for each agent: reclaim and writeback 2.0 s, of which some is from the benchmark's check; `posix_fadvise` 0.86, libcrypto 0.75, the tunnel 0.52, `openat` 0.52 and `pwrite` 0.49.

**Not run:** 500 machines, 3,000 default workspaces, following, Git, a voter's loss of power in place of a pause, and the other traffic of `fleet`. The step `stop` failed on default workspaces when a file appeared during their removal, probably from detached maintenance.

## With direct I/O, larger TLS writes and a new order of admission
**Question.** With 200 machines: does the storm without a site now end near the links' time, as its simulation does? Does Weir's p99 follow its p50 when the run is repeated, or are its last VMs again those that lose their cores? And how near to the floor are lone agents and followers now?
The same build of the transfer between hosts has run on [48 machines](lone-download.md).

Commit f3284272, with the earlier options and `--copy-clones` for the 3,000, on another set of VMs. The fixed computation took 48 to 60 ms. No sync failed, and every file of the machines that reported was hashed. Each row is one storm.

| Run | Differs in |
|---|---|
| 1, 2 | Nothing: 3,000 agents, a site, `--agent`. The order was Weir 1, Floor 1, Weir 2. The disks had 2 to 3 GB free |
| 200 | One agent on each machine, with cached trees, alternately with the floor |
| Following | The agents followed the branch for 30 s before the merge. Its limit is a floor that also downloads |
| No site | Only the voters send. Its counters include about 400 s of waiting for a lost machine |

**What went wrong.** Fifteen real clones beside the floor's trees filled the disks, so the preparation was repeated with copies. One VM was lost after its syncs in Weir 2, which stopped the second floor at its barrier; **Weir 2 has no floor**.
Another was lost in the storm without a site. Their agents are in no row, and I do not know why they were lost. The report has no requests of the observer for the storms of 200.

Seconds until an agent has its tree. The limit is the floor's p99 for the same merge:

| Run | Agents | Failed | p50 | p90 | p99 | Last | CPU time / cores | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor, 200, first | 200 | 0 | 2.1 | 2.55 | 3.61 | 4.81 | 1.8 |  |  |
| Weir, 200, following | 200 | 0 | 1.71 | 2.01 | 3.02 | 3.13 | 1.57 | 3.61 | 0.838 |
| Weir, 200, first | 200 | 0 | 4 | 4.57 | 5.39 | 5.73 | 2.61 | 3.61 | 1.5 |
| Floor, 200, second | 200 | 0 | 2.11 | 2.68 | 3.96 | 4.31 | 1.82 |  |  |
| Weir, 200, second | 200 | 0 | 3.79 | 4.46 | 5.79 | 6.71 | 2.64 | 3.96 | 1.46 |
| Floor, 200, third | 200 | 0 | 2.07 | 2.46 | 3.09 | 3.63 | 1.71 |  |  |
| Weir, 200, third | 200 | 0 | 3.95 | 4.47 | 5.58 | 5.64 | 2.68 | 3.09 | 1.81 |
| Floor 1 | 3,000 | 0 | 53.8 | 63.9 | 91.2 | 93.7 | 45 |  |  |
| Weir 1 | 3,000 | 0 | 66.8 | 75.3 | 112 | 123 | 59.5 | 91.2 | 1.23 |
| Weir 2 | 2,985 | 0 | 71.5 | 78.1 | 101 | 107 | 63.9 |  |  |
| Weir, no site | 2,970 | 0 | 122 | 196 | 209 | 214 | 88.9 |  |  |

Seconds until a phase had ended for 50% / 90% / all agents:

| Run | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor, 200, first |  |  |  |  | 2.1 / 2.5 / 4.7 | 2.1 / 2.5 / 4.8 |  |  |
| Weir, 200, following | 0.1 / 0.2 / 0.2 | 0.2 / 0.2 / 0.3 | 0.3 / 0.4 / 0.6 | 0.4 / 0.5 / 0.7 | 1.6 / 1.8 / 2.8 | 1.6 / 1.9 / 2.9 | 1.6 / 1.9 / 3.0 | 1.7 / 2.0 / 3.0 |
| Weir, 200, first | 0.1 / 0.1 / 0.4 | 0.3 / 0.4 / 1.0 | 2.7 / 2.9 / 3.1 | 2.7 / 3.0 / 3.3 | 3.8 / 4.3 / 5.4 | 3.9 / 4.4 / 5.5 | 3.9 / 4.4 / 5.6 | 4.0 / 4.5 / 5.7 |
| Floor, 200, second |  |  |  |  | 2.1 / 2.6 / 4.3 | 2.1 / 2.6 / 4.3 |  |  |
| Weir, 200, second | 0.1 / 0.1 / 0.2 | 0.3 / 0.4 / 0.7 | 2.3 / 2.6 / 3.3 | 2.4 / 2.7 / 3.4 | 3.6 / 4.2 / 6.3 | 3.7 / 4.3 / 6.4 | 3.7 / 4.3 / 6.4 | 3.7 / 4.4 / 6.6 |
| Floor, 200, third |  |  |  |  | 2.0 / 2.4 / 3.5 | 2.1 / 2.4 / 3.6 |  |  |
| Weir, 200, third | 0.1 / 0.1 / 0.2 | 0.3 / 0.5 / 0.7 | 2.5 / 2.7 / 3.3 | 2.6 / 2.8 / 3.4 | 3.7 / 4.3 / 5.3 | 3.8 / 4.3 / 5.3 | 3.8 / 4.3 / 5.4 | 3.9 / 4.4 / 5.5 |
| Floor 1 |  |  |  |  | 50.2 / 61.0 / 93.6 | 53.4 / 63.6 / 93.6 |  |  |
| Weir 1 | 1.1 / 1.5 / 3.7 | 3.7 / 11.7 / 26.8 | 24.4 / 28.9 / 46.8 | 28.0 / 36.4 / 66.7 | 59.3 / 67.5 / 121.7 | 64.8 / 73.9 / 121.7 | 65.0 / 74.1 / 121.9 | 66.4 / 74.9 / 122.1 |
| Weir 2 | 1.1 / 1.9 / 3.2 | 3.2 / 5.6 / 14.2 | 26.2 / 28.2 / 36.7 | 29.5 / 34.2 / 49.6 | 65.6 / 73.4 / 105.1 | 69.6 / 75.7 / 105.2 | 70.0 / 76.1 / 105.6 | 71.1 / 77.5 / 106.9 |
| Weir, no site | 2.1 / 3.4 / 5.2 | 2.5 / 4.1 / 6.9 | 117.4 / 192.2 / 205.4 | 117.8 / 192.7 / 209.1 | 121.1 / 195.9 / 213.5 | 121.2 / 195.9 / 214.1 | 121.2 / 196.0 / 214.1 | 121.3 / 196.0 / 214.2 |

The machines' time until p90, or until their own end:

| Run | Machines | User | Kernel | Stolen | Disk wait | Idle | Disk busy | MB/s received | MB/s sent | MB/s read | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor, 200, first | Agents | 19% | 60% | 13% | 2% | 6% | 52% | 45.3 | 44.2 | 30.7 | 282 |
| Weir, 200, following | Agents | 27% | 55% | 3% | 2% | 13% | 43% | 0.0153 | 0.0346 | 3.66 | 406 |
| Weir, 200, following | Server 0 | 20% | 10% | 1% | 0% | 69% | 3% | 0.671 | 2.14 | 0 | 0.547 |
| Weir, 200, first | Agents | 20% | 41% | 4% | 1% | 33% | 18% | 24 | 24 | 2.73 | 154 |
| Weir, 200, first | Server 0 | 10% | 9% | 11% | 0% | 70% | 5% | 0.407 | 11.5 | 0.000896 | 0.376 |
| Floor, 200, second | Agents | 18% | 61% | 11% | 4% | 6% | 59% | 41.9 | 40.8 | 16.6 | 273 |
| Weir, 200, second | Agents | 21% | 43% | 5% | 2% | 29% | 22% | 23.4 | 23.4 | 3.12 | 159 |
| Weir, 200, second | Server 0 | 13% | 8% | 4% | 0% | 76% | 3% | 0.396 | 7.62 | 0.0119 | 0.515 |
| Floor, 200, third | Agents | 19% | 61% | 12% | 2% | 7% | 53% | 47.6 | 45.7 | 3.75 | 285 |
| Weir, 200, third | Agents | 20% | 44% | 5% | 2% | 29% | 21% | 24.9 | 24.8 | 4.64 | 158 |
| Weir, 200, third | Server 0 | 12% | 7% | 0% | 0% | 81% | 2% | 0.38 | 11.5 | 0 | 0.471 |
| Floor 1 | Agents | 13% | 68% | 9% | 10% | 1% | 98% | 27.3 | 26.6 | 153 | 173 |
| Weir 1 | Agents | 20% | 64% | 9% | 5% | 3% | 56% | 21.8 | 21.9 | 117 | 144 |
| Weir 1 | Server 0 | 5% | 7% | 1% | 0% | 87% | 3% | 1.02 | 4.29 | 0.0332 | 0.618 |
| Weir 2 | Agents | 19% | 67% | 7% | 3% | 3% | 53% | 19.1 | 19.1 | 121 | 134 |
| Weir 2 | Server 0 | 5% | 6% | 2% | 0% | 87% | 3% | 0.4 | 2.68 | 0.0689 | 0.61 |
| Weir, no site | Agents | 7% | 28% | 3% | 2% | 59% | 23% | 7.22 | 0.0475 | 71.3 | 46.4 |
| Weir, no site | Server 0 | 14% | 24% | 7% | 0% | 55% | 3% | 1.23 | 403 | 0.042 | 0.458 |
| Weir, no site | Server 1 | 16% | 27% | 0% | 0% | 56% | 2% | 1.59 | 587 | 0.0541 | 2.22 |
| Weir, no site | Server 2 | 14% | 25% | 5% | 0% | 57% | 3% | 1.34 | 434 | 0.0548 | 2.24 |

The machines that ended first and last, for each agent:

| Run | Tenth | End, s | Calibration, ms | CPU-s | MB received | MB sent | Stolen | Disk wait | Idle | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor, 200, first | First | 1.66 | 48.3 | 2.69 | 96.7 | 89 | 11% | 2% | 5% |  |  |  |  | 1.6 | 0.0 |  |  |
| Floor, 200, first | Last | 3.07 | 58 | 4.33 | 97 | 98.1 | 17% | 2% | 10% |  |  |  |  | 3.0 | 0.0 |  |  |
| Weir, 200, following | First | 1.43 | 50.7 | 2.37 | 0.0281 | 0.0521 | 0% | 2% | 15% | 0.1 | 0.1 | 0.1 | 0.1 | 0.9 | 0.1 | 0.0 | 0.1 |
| Weir, 200, following | Last | 2.41 | 61 | 3.67 | 0.028 | 0.0662 | 12% | 2% | 10% | 0.1 | 0.1 | 0.2 | 0.1 | 1.6 | 0.1 | 0.0 | 0.1 |
| Weir, 200, first | First | 3.57 | 48.7 | 4.55 | 97.2 | 153 | 3% | 1% | 32% | 0.1 | 0.2 | 2.1 | 0.1 | 1.0 | 0.1 | 0.0 | 0.0 |
| Weir, 200, first | Last | 4.97 | 58.7 | 5.98 | 97 | 46.9 | 14% | 2% | 23% | 0.1 | 0.4 | 2.4 | 0.1 | 1.7 | 0.1 | 0.0 | 0.1 |
| Floor, 200, second | First | 1.68 | 48.2 | 2.72 | 90.1 | 84.5 | 9% | 3% | 7% |  |  |  |  | 1.6 | 0.0 |  |  |
| Floor, 200, second | Last | 3.18 | 56.6 | 4.49 | 90.2 | 79.6 | 17% | 7% | 6% |  |  |  |  | 3.1 | 0.0 |  |  |
| Weir, 200, second | First | 3.25 | 44.8 | 4.47 | 90.3 | 158 | 3% | 1% | 27% | 0.1 | 0.2 | 1.7 | 0.1 | 1.0 | 0.0 | 0.0 | 0.0 |
| Weir, 200, second | Last | 4.98 | 55.4 | 5.95 | 90.1 | 42.8 | 16% | 2% | 22% | 0.1 | 0.4 | 2.3 | 0.1 | 1.8 | 0.0 | 0.0 | 0.1 |
| Floor, 200, third | First | 1.6 | 49.8 | 2.6 | 98 | 84.7 | 10% | 2% | 7% |  |  |  |  | 1.6 | 0.0 |  |  |
| Floor, 200, third | Last | 2.83 | 54.5 | 4.1 | 98.1 | 82.5 | 15% | 2% | 10% |  |  |  |  | 2.8 | 0.0 |  |  |
| Weir, 200, third | First | 3.41 | 48.6 | 4.7 | 98.5 | 142 | 3% | 2% | 26% | 0.1 | 0.2 | 1.8 | 0.1 | 1.0 | 0.1 | 0.0 | 0.1 |
| Weir, 200, third | Last | 4.97 | 60.3 | 6.21 | 98.3 | 46 | 14% | 3% | 20% | 0.1 | 0.4 | 2.3 | 0.1 | 1.8 | 0.1 | 0.0 | 0.1 |
| Floor 1 | First | 40.3 | 48.3 | 4.62 | 98.2 | 82.1 | 9% | 4% | 1% |  |  |  |  | 38.7 | 1.2 |  |  |
| Floor 1 | Last | 74.6 | 56.6 | 7.26 | 96.4 | 95 | 15% | 10% | 1% |  |  |  |  | 71.0 | 2.8 |  |  |
| Weir 1 | First | 55.6 | 54.6 | 6.48 | 97 | 128 | 9% | 2% | 2% | 1.0 | 3.6 | 18.0 | 3.3 | 25.1 | 1.9 | 0.3 | 1.3 |
| Weir 1 | Last | 86.1 | 59.7 | 9.17 | 97.3 | 67.5 | 13% | 5% | 2% | 1.2 | 5.6 | 21.2 | 5.7 | 42.7 | 6.0 | 0.3 | 1.9 |
| Weir 2 | First | 59.7 | 47.5 | 6.9 | 90 | 125 | 7% | 3% | 4% | 1.0 | 2.3 | 20.5 | 3.5 | 26.4 | 3.0 | 0.3 | 0.9 |
| Weir 2 | Last | 87.4 | 59.5 | 9.88 | 90.2 | 58.6 | 12% | 1% | 2% | 1.2 | 3.5 | 23.9 | 5.2 | 47.3 | 3.3 | 0.5 | 1.3 |
| Weir, no site | First | 177 | 50.5 | 9.69 | 98.2 | 0.585 | 4% | 3% | 53% | 2.3 | 0.4 | 97.6 | 0.5 | 3.1 | 0.2 | 0.0 | 0.1 |
| Weir, no site | Last | 211 | 51 | 10.3 | 98.3 | 0.66 | 4% | 2% | 58% | 2.3 | 0.5 | 122.8 | 0.6 | 3.2 | 0.1 | 0.0 | 0.1 |

Seconds for a request beside the storm, p50 / p99:

| Run | Small push | Ref read | Blob read |
| --- | --- | --- | --- |
| Weir 1 | 0.243 / 0.527 | 0.00618 / 0.0214 | 0.0035 / 0.0154 |
| Weir 2 | 0.217 / 0.344 | 0.00571 / 0.0146 | 0.00305 / 0.00994 |
| Weir, no site | 0.441 / 0.919 | 0.0257 / 0.102 | 0.0112 / 0.0545 |

The whole machines' counters, for each agent:

| Run | CPU-s | Memory, MB | MB read | MB written | Write requests | MB received | MB sent | Connections opened | Servers' MB sent | Servers' CPU-ms | Servers' connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor, 200, first | 3.61 | 31.2 | 68.5 | 629 | 25,025 | 97.3 | 96 | 5 | 1.71 | 31.5 | 1.12 |
| Weir, 200, following | 3.16 | 62.8 | 6.61 | 722 | 25,696 | 0.103 | 0.124 | 4.3 | 0.107 | 68.1 | 4.13 |
| Weir, 200, first | 5.26 | 80.4 | 11.4 | 641 | 21,362 | 97.2 | 97.1 | 10.5 | 0.652 | 84.3 | 4.83 |
| Floor, 200, second | 3.66 | 29.2 | 37.9 | 616 | 25,498 | 90.4 | 89 | 5 | 1.72 | 28.5 | 1.09 |
| Weir, 200, second | 5.3 | 81.7 | 12.6 | 631 | 21,639 | 90.3 | 90.2 | 10.5 | 0.638 | 97.9 | 4.75 |
| Floor, 200, third | 3.44 | 30.8 | 8.06 | 615 | 26,081 | 98.6 | 97.3 | 5 | 1.67 | 20.9 | 1.09 |
| Weir, 200, third | 5.38 | 81.5 | 19.1 | 644 | 21,979 | 98.5 | 98.3 | 10.6 | 0.66 | 80.6 | 4.85 |
| Floor 1 | 6.02 | 33.4 | 553 | 630 | 24,360 | 97.7 | 97.8 | 5 | 0.357 | 23.7 | 1.05 |
| Weir 1 | 7.98 | 85.7 | 530 | 651 | 26,258 | 97.1 | 97.3 | 10.9 | 0.335 | 106 | 5.39 |
| Weir 2 | 8.56 | 87.4 | 577 | 640 | 26,329 | 90.4 | 90.1 | 7.91 | 0.279 | 91.8 | 2.49 |
| Weir, no site | 12 | 41.9 | 969 | 656 | 26,802 | 98.9 | 1.35 | 3.71 | 99.9 | 899 | 5.76 |

### What binds now
1. **At 3,000, the agents' cores.** Weir needs 1.33 times the floor's CPU time, against 1.40 and 1.56 before, and half of the agents end after 1.24 times the floor's, against 1.34 and 1.41. No change of this build was timed alone on 200 machines.
2. **Weir does not provoke the slow VMs.** Four of the eight last machines of Weir 1 were among the floor's eight last, and three of those lost 54 to 63 core-seconds to the hypervisor there too. Others spend 1.7 times the median kernel time with either program.
   They set p99 on both sides, so its ratio of 1.23 says less than p50's does: against the earlier floors of 66 and 70 s it would be 1.6 to 1.7.
3. **Lone agents** take 1.46 to 1.81 times the floor's p99, against 1.59 and 2.04, and 1.8 to 1.9 times its p50, against 2.2 and 2.4. Their CPU time is 1.45 to 1.56 times the floor's. They still [wait 2 s for their bytes](lone-download.md#what-stands-in-the-way).
4. **Followers** end after 3.0 s at p99, of which `files` is 1.2 s at the median. The floor cannot run without its download, so the target of 1.5 times that is not judged.
5. **Without a site the tail is gone:** p99 is 4 s after the last download, against 37 s, and the plans arrive after 2.5 s against 40. The 291 GB need 168 s at 575 MB/s for each voter, so p99 is **1.24 times that, which still misses 1.2**.
   One voter sent 587 MB/s, and two that lost 5 to 7% of their time to the hypervisor sent 403 and 434. Whether their links could do more was not measured. The price of the new order is p50: 122 s against 97, or 0.58 of p99.

## The released build
**Questions.** All need 200 machines, since the agents' own cores and the voters' links bind. With three alternating pairs on one set of VMs, how near is the storm of 3,000 to its floor, and does it slow down from storm to storm?
What does a real power loss of the tracker's voter cost at the peak? Do default workspaces, `art` and followers meet their targets with this build, and what is Git's time on the same machines?
And how long does the studio's storm of 3,000 profile agents take beside 9,000 watchers? Ten cores cannot even hold its simulated clients.

One set of 200 two-core VMs and three 8-core voters ran everything, with TLS. The storms of 3,000 and `art` are commit 3dcc586a, and the others 1897b147, whose agents' indexes did not have version 4 yet. The fixed computation took 42 to 59 ms.
No VM was lost, no sync failed, and every file was hashed. Each row is one storm. [The studio's storm](studio-storm.md#with-bundles-on-200-machines) has its own page.

| Run | Differs in |
|---|---|
| 1, 2, 3 | Nothing: 3,000 agents, a site, `--agent`, `--copy-clones`. Weir and the floor alternated. The disks had under 2 GB free |
| No site | Only the voters send |
| Faults | The tracker's voter was cut off 2 to 3 s after the merge, while the agents claimed their pieces, and then lost its power and its unsynced writes. A tenth of the daemons stalled or lied throughout, or were killed or paused after 10 s. The agents of those last two kinds are in no percentile |
| 200 | One agent on each machine, alternately with the floor |
| Following | The agents followed the branch for 30 s before the merge. The floor had its bytes on the disk before its clock started |
| Default | Workspaces without `--agent`, three minutes after their floors |
| Git | Three tuned mirrors and clients of Git 2.56, with the first merge |
| `art` | 200 agents, with seed 5201 |

Seconds until an agent has its tree. The limit is the floor's p99 for the same merge:

| Run | Agents | Failed | p50 | p90 | p99 | Last | CPU time / cores | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | 3,000 | 0 | 45.8 | 58.9 | 68.2 | 71.3 | 43 |  |  |
| Weir 1 | 3,000 | 0 | 57.7 | 69.3 | 75.8 | 84.4 | 55.1 | 68.2 | 1.11 |
| Floor 2 | 3,000 | 0 | 44.8 | 55.5 | 68.2 | 81.7 | 43.3 |  |  |
| Weir 2 | 3,000 | 0 | 61.8 | 73.4 | 83.3 | 86.2 | 58.6 | 68.2 | 1.22 |
| Floor 3 | 3,000 | 0 | 44.4 | 55.8 | 66.1 | 70.1 | 41.9 |  |  |
| Weir 3 | 3,000 | 0 | 63.7 | 76.4 | 86.1 | 94.1 | 61 | 66.1 | 1.3 |
| Weir, no site | 3,000 | 0 | 92.2 | 150 | 162 | 169 | 70.5 |  |  |
| Weir, faults | 3,000 | 0 | 59.6 | 71.5 | 82.9 | 86.1 | 57.6 |  |  |
| Weir, 200, default, first | 200 | 0 | 4.02 | 4.7 | 5.1 | 5.8 | 2.88 | 2.65 | 1.92 |
| Weir, 200, default, second | 200 | 0 | 4.07 | 4.84 | 5.57 | 5.83 | 3.05 | 3.24 | 1.72 |
| Git, 200 | 200 | 0 | 40.2 | 47.5 | 53.7 | 61.3 | 11.3 | 2.65 | 20.3 |
| Floor, 200, first | 200 | 0 | 1.9 | 2.39 | 2.65 | 2.81 | 1.64 |  |  |
| Weir, 200, first | 200 | 0 | 3.43 | 4.02 | 5.24 | 5.36 | 2.43 | 2.65 | 1.98 |
| Floor, 200, second | 200 | 0 | 1.87 | 2.43 | 3.24 | 4.26 | 1.65 |  |  |
| Weir, 200, second | 200 | 0 | 3.44 | 4.02 | 6.16 | 6.52 | 2.45 | 3.24 | 1.9 |
| Floor, 200, third | 200 | 0 | 1.82 | 2.26 | 2.69 | 3.45 | 1.56 |  |  |
| Weir, 200, third | 200 | 0 | 3.61 | 4.16 | 4.79 | 4.94 | 2.37 | 2.69 | 1.78 |
| Floor, 200, following | 200 | 0 | 1.1 | 1.41 | 1.73 | 2.02 | 0.96 |  |  |
| Weir, 200, following | 200 | 0 | 1.9 | 2.44 | 2.82 | 3.04 | 1.53 | 1.73 | 1.63 |
| Floor, `art` | 200 | 0 | 16.2 | 19.2 | 22.1 | 23.7 | 11.9 |  |  |
| Weir, `art` | 200 | 0 | 23.2 | 25.2 | 27 | 29.8 | 16.6 | 22.1 | 1.22 |

Seconds until a phase had ended for 50% / 90% / all agents:

| Run | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 |  |  |  |  | 45.4 / 58.5 / 71.1 | 45.5 / 58.6 / 71.1 |  |  |
| Weir 1 | 1.1 / 1.6 / 3.2 | 3.6 / 8.2 / 22.1 | 23.2 / 26.4 / 39.4 | 27.2 / 33.0 / 53.0 | 54.6 / 66.0 / 84.0 | 54.9 / 66.3 / 84.0 | 55.3 / 66.6 / 84.1 | 56.7 / 68.1 / 84.2 |
| Floor 2 |  |  |  |  | 44.5 / 55.3 / 81.0 | 44.6 / 55.3 / 81.1 |  |  |
| Weir 2 | 1.0 / 2.4 / 3.4 | 3.3 / 7.8 / 21.9 | 22.3 / 26.4 / 37.9 | 26.9 / 33.6 / 51.2 | 58.5 / 70.6 / 85.6 | 59.6 / 71.4 / 85.6 | 60.0 / 71.9 / 85.7 | 61.2 / 72.8 / 85.9 |
| Floor 3 |  |  |  |  | 44.1 / 55.4 / 69.9 | 44.2 / 55.5 / 69.9 |  |  |
| Weir 3 | 1.0 / 1.8 / 3.7 | 3.4 / 7.0 / 17.0 | 24.1 / 28.0 / 35.5 | 29.3 / 36.0 / 50.0 | 61.1 / 73.4 / 93.0 | 61.9 / 73.9 / 93.0 | 62.3 / 74.6 / 93.2 | 63.1 / 75.7 / 93.7 |
| Weir, no site | 2.1 / 3.7 / 6.3 | 2.5 / 4.4 / 7.1 | 88.7 / 146.3 / 159.4 | 89.3 / 147.0 / 161.7 | 91.9 / 149.7 / 168.6 | 91.9 / 149.8 / 168.6 | 91.9 / 149.8 / 168.7 | 92.0 / 149.9 / 168.8 |
| Weir, faults | 1.1 / 2.0 / 5.9 | 3.3 / 7.2 / 22.6 | 23.5 / 26.6 / 33.7 | 28.3 / 34.4 / 50.8 | 56.8 / 68.7 / 85.4 | 57.2 / 69.0 / 85.5 | 57.6 / 69.5 / 85.6 | 58.8 / 70.7 / 85.8 |
| Floor, `art` |  |  |  |  | 16.2 / 19.2 / 23.7 | 16.2 / 19.2 / 23.7 |  |  |
| Weir, `art` | 0.1 / 0.1 / 0.3 | 0.4 / 0.5 / 0.7 | 20.5 / 21.6 / 25.6 | 20.6 / 21.7 / 25.8 | 23.0 / 24.7 / 29.5 | 23.0 / 25.0 / 29.5 | 23.0 / 25.0 / 29.6 | 23.1 / 25.1 / 29.7 |

The machines' time until p90, or until their own end:

| Run | Machines | User | Kernel | Stolen | Disk wait | Idle | Disk busy | MB/s received | MB/s sent | MB/s read | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | Agents | 14% | 75% | 10% | 1% | 0% | 96% | 31.2 | 29.9 | 174 | 201 |
| Weir 1 | Agents | 22% | 69% | 7% | 0% | 2% | 46% | 24.8 | 24.9 | 135 | 165 |
| Weir 1 | Server 0 | 4% | 8% | 19% | 1% | 68% | 7% | 0.444 | 3.23 | 0 | 1.33 |
| Floor 2 | Agents | 14% | 76% | 10% | 1% | 0% | 99% | 29.5 | 28.4 | 171 | 204 |
| Weir 2 | Agents | 20% | 71% | 7% | 1% | 2% | 48% | 21.6 | 21.7 | 137 | 152 |
| Weir 2 | Server 0 | 4% | 8% | 9% | 1% | 79% | 4% | 0.424 | 3.07 | 0.0156 | 1.38 |
| Floor 3 | Agents | 14% | 75% | 10% | 1% | 0% | 99% | 32.7 | 30.8 | 169 | 208 |
| Weir 3 | Agents | 20% | 71% | 7% | 1% | 2% | 46% | 22.6 | 22.7 | 132 | 149 |
| Weir 3 | Server 0 | 4% | 5% | 1% | 1% | 89% | 3% | 0.483 | 3.78 | 0.0129 | 1.27 |
| Weir, no site | Agents | 8% | 36% | 3% | 1% | 51% | 27% | 8.56 | 0.0541 | 97.9 | 58.9 |
| Weir, no site | Server 0 | 17% | 30% | 11% | 1% | 43% | 5% | 1.66 | 552 | 0.0408 | 1.07 |
| Weir, no site | Server 1 | 14% | 27% | 15% | 1% | 43% | 5% | 1.51 | 453 | 0.139 | 1.06 |
| Weir, no site | Server 2 | 18% | 28% | 1% | 0% | 52% | 3% | 1.92 | 697 | 0.131 | 1.04 |
| Weir, faults | Agents | 21% | 70% | 7% | 0% | 2% | 48% | 21.7 | 21.7 | 131 | 156 |
| Weir, faults | Server 0 | 6% | 7% | 3% | 0% | 85% | 3% | 0.951 | 8.22 | 0.0157 | 3.4 |
| Weir, 200, default, first | Agents | 24% | 44% | 6% | 2% | 25% | 22% | 23.8 | 23.7 | 1.84 | 223 |
| Weir, 200, default, first | Server 0 | 10% | 7% | 3% | 0% | 79% | 3% | 0.38 | 10.2 | 0 | 0.522 |
| Weir, 200, default, second | Agents | 25% | 46% | 5% | 3% | 21% | 23% | 21.8 | 21.7 | 24.5 | 220 |
| Weir, 200, default, second | Server 0 | 10% | 7% | 1% | 0% | 81% | 3% | 0.424 | 10.8 | 0 | 0.559 |
| Git, 200 | Agents | 13% | 14% | 3% | 4% | 67% | 13% | 6.65 | 0.112 | 0.476 | 6.97 |
| Git, 200 | Server 0 | 21% | 43% | 4% | 0% | 32% | 11% | 4.21 | 364 | 0.00569 | 172 |
| Floor, 200, first | Agents | 19% | 63% | 11% | 2% | 5% | 60% | 50.6 | 48.6 | 34.7 | 321 |
| Weir, 200, first | Agents | 20% | 46% | 6% | 3% | 25% | 41% | 28.1 | 27.9 | 16.2 | 183 |
| Weir, 200, first | Server 0 | 13% | 11% | 3% | 0% | 73% | 4% | 3.89 | 25.4 | 0 | 1.36 |
| Floor, 200, second | Agents | 18% | 62% | 11% | 3% | 6% | 62% | 46.5 | 44.5 | 18 | 308 |
| Weir, 200, second | Agents | 20% | 45% | 6% | 3% | 25% | 26% | 26.2 | 26 | 9.43 | 179 |
| Weir, 200, second | Server 0 | 13% | 10% | 4% | 0% | 73% | 4% | 3.64 | 17.9 | 0 | 1.21 |
| Floor, 200, third | Agents | 19% | 61% | 12% | 1% | 7% | 52% | 53.2 | 50.5 | 0.754 | 324 |
| Weir, 200, third | Agents | 20% | 42% | 6% | 1% | 31% | 20% | 27.3 | 27.1 | 1.74 | 174 |
| Weir, 200, third | Server 0 | 13% | 9% | 1% | 0% | 77% | 4% | 4.77 | 27 | 0 | 0.961 |
| Floor, 200, following | Agents | 21% | 60% | 3% | 4% | 12% | 68% | 1.27e-05 | 0.0261 | 1 | 517 |
| Weir, 200, following | Agents | 23% | 48% | 4% | 2% | 23% | 36% | 0.451 | 0.465 | 0.403 | 363 |
| Weir, 200, following | Server 0 | 21% | 11% | 1% | 0% | 67% | 5% | 1.19 | 3.91 | 0 | 1.04 |
| Floor, `art` | Agents | 16% | 55% | 14% | 1% | 14% | 39% | 92.2 | 88.5 | 92.7 | 181 |
| Weir, `art` | Agents | 20% | 50% | 9% | 1% | 19% | 23% | 65.7 | 65.4 | 87.2 | 181 |
| Weir, `art` | Server 0 | 8% | 9% | 2% | 0% | 80% | 4% | 0.481 | 30.7 | 0 | 0.715 |

The machines that ended first and last, for each agent:

| Run | Tenth | End, s | Calibration, ms | CPU-s | MB received | MB sent | Stolen | Disk wait | Idle | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | First | 36.1 | 43 | 4.29 | 97.8 | 79.9 | 8% | 2% | 0% |  |  |  |  | 35.2 | 0.2 |  |  |
| Floor 1 | Last | 64.1 | 58.9 | 7.34 | 97.5 | 98.2 | 13% | 1% | 0% |  |  |  |  | 62.9 | 0.2 |  |  |
| Weir 1 | First | 48.9 | 44.5 | 5.89 | 97.1 | 126 | 7% | 0% | 2% | 1.1 | 2.6 | 17.9 | 3.5 | 20.1 | 0.3 | 0.3 | 0.9 |
| Weir 1 | Last | 73.6 | 54.9 | 8.9 | 97.7 | 59.6 | 8% | 0% | 1% | 1.2 | 4.3 | 20.2 | 5.6 | 37.1 | 0.3 | 0.6 | 1.8 |
| Floor 2 | First | 36.3 | 47.6 | 4.36 | 90.8 | 76 | 9% | 1% | 0% |  |  |  |  | 35.6 | 0.2 |  |  |
| Floor 2 | Last | 61.9 | 53.1 | 7.16 | 90.4 | 90.9 | 12% | 1% | 0% |  |  |  |  | 60.8 | 0.2 |  |  |
| Weir 2 | First | 51.5 | 45.3 | 6.22 | 89.7 | 116 | 7% | 1% | 2% | 1.1 | 2.4 | 16.5 | 4.2 | 23.5 | 1.1 | 0.4 | 0.9 |
| Weir 2 | Last | 78.6 | 58.5 | 9.44 | 90.1 | 57.7 | 8% | 0% | 1% | 1.3 | 4.3 | 21.3 | 6.4 | 40.9 | 0.8 | 0.6 | 1.3 |
| Floor 3 | First | 33.3 | 42.1 | 4.01 | 99.3 | 79.9 | 9% | 1% | 0% |  |  |  |  | 32.6 | 0.2 |  |  |
| Floor 3 | Last | 61.5 | 55.6 | 7.16 | 97.9 | 97.7 | 12% | 1% | 0% |  |  |  |  | 60.5 | 0.1 |  |  |
| Weir 3 | First | 53.9 | 45.1 | 6.45 | 97.4 | 142 | 7% | 1% | 2% | 1.0 | 2.4 | 18.3 | 4.7 | 23.3 | 1.1 | 0.4 | 0.8 |
| Weir 3 | Last | 81.7 | 58 | 9.87 | 98.6 | 65.6 | 7% | 1% | 1% | 1.2 | 3.9 | 22.7 | 7.0 | 42.4 | 1.1 | 0.6 | 1.2 |
| Weir, no site | First | 138 | 49.3 | 8.95 | 89.7 | 0.523 | 2% | 1% | 48% | 2.3 | 0.4 | 75.8 | 0.6 | 2.7 | 0.0 | 0.0 | 0.1 |
| Weir, no site | Last | 164 | 52.1 | 10.7 | 89.8 | 0.581 | 4% | 1% | 46% | 2.7 | 0.6 | 93.3 | 0.8 | 3.4 | 0.1 | 0.1 | 0.1 |
| Weir, faults | First | 49.7 | 45.6 | 6.31 | 93.4 | 118 | 6% | 1% | 2% | 1.1 | 2.6 | 16.1 | 5.1 | 19.0 | 1.0 | 0.4 | 1.0 |
| Weir, faults | Last | 76.8 | 57.7 | 9.93 | 94.2 | 56.2 | 7% | 0% | 1% | 1.4 | 3.6 | 20.6 | 6.7 | 40.0 | 0.3 | 0.7 | 1.7 |
| Floor, `art` | First | 13.1 | 45.4 | 19.7 | 1,507 | 1,218 | 13% | 1% | 11% |  |  |  |  | 13.1 | 0.0 |  |  |
| Floor, `art` | Last | 20.5 | 57.2 | 28.3 | 1,508 | 1,518 | 16% | 1% | 14% |  |  |  |  | 20.5 | 0.0 |  |  |
| Weir, `art` | First | 21.7 | 44.3 | 29.8 | 1,531 | 2,200 | 6% | 1% | 24% | 0.1 | 0.2 | 19.2 | 0.1 | 1.9 | 0.0 | 0.0 | 0.0 |
| Weir, `art` | Last | 26.3 | 55.1 | 35.9 | 1,529 | 878 | 16% | 3% | 13% | 0.1 | 0.4 | 21.9 | 0.1 | 3.4 | 0.1 | 0.0 | 0.1 |

Seconds for a request beside the storm, p50 / p99. The observer had lost its token for the default workspaces and Git:

| Run | Small push | Ref read | Blob read |
| --- | --- | --- | --- |
| Weir 1 | 0.216 / 0.437 | 0.00656 / 0.0388 | 0.00359 / 0.0213 |
| Weir 2 | 0.222 / 0.305 | 0.00627 / 0.0188 | 0.00366 / 0.0127 |
| Weir 3 | 0.232 / 0.458 | 0.00637 / 0.0353 | 0.00395 / 0.0196 |
| Weir, no site | 0.359 / 0.679 | 0.0209 / 0.0775 | 0.00861 / 0.0376 |
| Weir, faults | 0.249 / 0.323 | 0.00791 / 0.0192 | 0.00405 / 0.0108 |
| Weir, 200, first | 0.192 / 0.245 | 0.00577 / 0.015 | 0.00316 / 0.00865 |
| Weir, 200, second | 0.222 / 0.323 | 0.00617 / 0.0181 | 0.00353 / 0.0107 |
| Weir, 200, third | 0.228 / 0.284 | 0.00631 / 0.019 | 0.00372 / 0.0148 |
| Weir, 200, following | 0.229 / 0.263 | 0.00536 / 0.0277 | 0.00333 / 0.0169 |
| Weir, `art` | 0.211 / 0.261 | 0.00632 / 0.0154 | 0.0036 / 0.01 |

The whole machines' counters, for each agent:

| Run | CPU-s | Memory, MB | MB read | MB written | Write requests | MB received | MB sent | Connections opened | Servers' MB sent | Servers' CPU-ms | Servers' connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor 1 | 5.75 | 33.6 | 549 | 634 | 24,575 | 97.6 | 97.7 | 5 | 0.358 | 24.3 | 1.04 |
| Weir 1 | 7.37 | 79.1 | 536 | 652 | 23,370 | 97.4 | 97.7 | 8.01 | 0.218 | 79.4 | 2.31 |
| Floor 2 | 5.82 | 31.1 | 530 | 634 | 25,854 | 90.6 | 90.6 | 5 | 0.444 | 28.8 | 1.05 |
| Weir 2 | 7.85 | 79.4 | 577 | 641 | 23,333 | 90.2 | 90.4 | 8.02 | 0.245 | 76.9 | 2.5 |
| Floor 3 | 5.61 | 33.4 | 514 | 633 | 26,520 | 98.9 | 99 | 5 | 0.286 | 25.7 | 1.04 |
| Weir 3 | 8.17 | 78.8 | 579 | 654 | 23,509 | 98.3 | 98.5 | 8.18 | 0.292 | 80.7 | 2.51 |
| Weir, no site | 9.51 | 31.2 | 1,020 | 638 | 23,141 | 89.8 | 0.589 | 3.37 | 90.1 | 573 | 4.03 |
| Weir, faults | 7.71 | 76.7 | 541 | 640 | 24,242 | 88.6 | 88.6 | 9.9 | 0.409 | 62.4 | 1.91 |
| Weir, 200, default, first | 5.8 | 246 | 7.63 | 927 | 23,512 | 97.2 | 97 | 10.4 | 0.633 | 90 | 4.91 |
| Weir, 200, default, second | 6.12 | 256 | 102 | 930 | 23,696 | 90.8 | 90.3 | 10.5 | 0.857 | 82.8 | 5.05 |
| Git, 200 | 22.7 | 63.2 | 19.2 | 298 | 610 | 262 | 5.05 | 4 | 262 | 3,833 | 7.61 |
| Floor, 200, first | 3.29 | 31.1 | 68.1 | 641 | 25,674 | 97.4 | 96 | 5 | 1.7 | 19.1 | 1.06 |
| Weir, 200, first | 4.88 | 75.3 | 57.1 | 645 | 20,142 | 97.2 | 96.5 | 10.4 | 1.31 | 116 | 5.33 |
| Floor, 200, second | 3.31 | 29.4 | 35.8 | 627 | 26,082 | 90.4 | 89 | 5 | 1.73 | 23.6 | 1.09 |
| Weir, 200, second | 4.93 | 74.2 | 33.7 | 634 | 20,292 | 90.3 | 89.6 | 10.4 | 1.3 | 119 | 5.23 |
| Floor, 200, third | 3.15 | 31.3 | 1.42 | 626 | 26,578 | 98.6 | 97.3 | 5 | 1.67 | 21.9 | 1.09 |
| Weir, 200, third | 4.76 | 72.1 | 6.35 | 647 | 20,157 | 98.4 | 97.7 | 10.6 | 1.33 | 101 | 5.27 |
| Floor, 200, following | 1.93 | 9.62 | 1.15 | 624 | 26,662 | 0.00112 | 0.0553 | 0 | 0.00296 | 6.15 | 0.03 |
| Weir, 200, following | 3.09 | 51.8 | 0.806 | 724 | 20,258 | 0.947 | 0.97 | 7.78 | 0.189 | 88 | 7.38 |
| Floor, `art` | 23.9 | 171 | 1,517 | 2,976 | 18,012 | 1,511 | 1,484 | 5 | 30.9 | 211 | 1.22 |
| Weir, `art` | 33.3 | 174 | 2,040 | 4,251 | 26,348 | 1,530 | 1,524 | 26 | 10.3 | 455 | 9.28 |

### What stands in the way
1. **At 3,000, the agents' cores.** They are idle 2% of the time, and 70% is the kernel's. Weir needs 1.28, 1.35 and 1.46 times the floor's CPU time, and its p99 is **1.11, 1.22 and 1.30 times** the floor's.
   The floor's disk is busy throughout and Weir's half of the time, so the floor may be nearer to its own limit than its CPU time shows.
2. **The tail is slower machines.** From p90 to the last agent is 13 to 18 s for Weir, and 12 to 26 s for the floor. The last tenth took 55 to 59 ms for the fixed computation against 45 for the first, and 1.5 times the CPU time for the same files.
3. **Weir still slows down from storm to storm, and the floor did not:** p50 was 58, 62 and 64 s, against 46, 45 and 44. The growth is in `files` and `inspect`, and in the kernel. It is [not explained](#the-slowdown-from-storm-to-storm).
   It did not go on: the fifth storm, with faults, had 60 s on a merge of the second one's size.
4. **Faults cost nothing that one run can show:** 82.9 s, within the 76 to 86 s of the healthy storms. The download is a third of the time, and a host that waits leaves its cores to the 14 beside it. Lone agents are [more exposed](piece-scheduler.md#faults-from-the-start-in-a-small-site).
   The voter was ready about a second after its restart, and listed the same 2,021 refs as the leader.
5. **Without a site,** the 269 GB need 156 s at 575 MB/s for each voter, so p99 is **1.04 times** that. These voters sent 552, 453 and 697 MB/s, or 1,702 in all, and those of the earlier 1.24 sent 1,424. The links' capacity was measured in neither run.
6. **Lone agents** take 1.78 to 1.98 times the floor's p99. That is nearer to 2 than on the last set, where the floor's tail was longer; p50 is 1.8 to 2.0 times on both. They [wait for the last byte](lone-download.md#what-stands-in-the-way) before they write a file.
7. **Git took 53.7 s here, and not 112:** Weir is **10 times** as fast on that merge, and 25 times would be 2.1 s, which is below the floor. The earlier ratio of 19 compared two sets of VMs, and was too high.
8. **Followers** take 1.63 times the floor without a download, which misses 1.5. Before the first file they spend 0.6 s on refs, the plan and reading their pieces, which the floor has ready.
9. **`art`** takes 1.22 times the floor's p99, and 1.43 times its p50. Weir writes 4.25 GB against 2.98, since it stores the 1.5 GB that it passes on. It ran once: the first voter's disk also held the benchmark's sources, was nearly full in this storm, and refused the second merge's branch.
