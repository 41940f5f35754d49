# The storm of 3,000 agents, against its targets

## Problem
Release 0.2.0 was under twice as fast as Git with 3,000 agents, and a small push waited for up to 10 s meanwhile. This page has the runs on the whole fleet.
Each change's own gain is in [one connection](one-connection.md), [the order of service](storm-order.md), [tree edits](tree-edits.md),
[delta groups](delta-groups.md), [the agent's costs](agent-cost.md), [following](following.md), [the large push](large-push.md) and [`--no-flush`](no-flush.md).

## Method
`bench/run fleet --agents 15 --profiles team-` on 200 two-core VMs and three 8-core servers, with TLS (P-384) and the preset `storm` with seed 2027. The
branch is pushed 10 s before its merge. A further VM times small pushes and reads. Times count from the moment an agent sees the merge. The build was eafff17, and ae327e7 for stock Git.
No sync failed in any run.

**The harness set `maintenance.auto=false` for all agents in these runs.** That is how Git is tuned, but it is not Weir's default. I noticed it afterwards, and the harness no longer does it for Weir.
The large fleet was not run again. On 8 of its machines, with three 4-core servers, default maintenance and a later build (72654f9), an agent used 0.39 and 0.42 CPU-seconds for 3.2 and 3.5 MB, in
two storms with a p99 of 3.6 and 3.8 s. That is about the cost below, but those storms ended before a detached process could start, 5 s after its command.

## Runs

| Side | p50, s | p99, s | MB | Agent, CPU-s | Connections | Server, CPU-ms | Small push, p99, s | Ref read, p99, ms | Blob read, p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| Git, three mirrors | 24.4 | 38.3 | 10.2 | 1.17 | | 257 | 17.9 | Some failed | |
| Stock Git on Weir | 12.2 | 21.7 | 10.1 | 1.02 | | 64 | 3.6 | 1,770 | 95 |
| 0.2.0 | 8.10 | 11.73 | 3.4 | 0.48 | 10.4 | 65 | 6.7 | 295 | 109 |
| **Default**, storm 1 | 4.23 | 7.04 | 2.7 | 0.37 to 0.38 | 1.32 | 35 | 0.91 | 108 | 30 |
| Storm 2 | 4.80 | 7.99 | 3.1 | | 1.55 | 40 | 1.32 | 123 | 28 |
| Storm 3 | 4.51 | 7.56 | 2.7 | | 1.42 | 37 | 0.61 | 117 | 27 |
| Following for 120 s | 2.77 | 3.89 | 0.008 | 0.305 | | | 0.76 | 44 | 18 |
| A voter loses power about 2.5 s in | 6.42 | 10.27 | | | | | | | |
| A voter is paused | 6.32 | 10.49 | | 0.57 | | | | | |

Bytes, CPU time and connections are for each agent. By default an agent makes 11 requests, and writes 27 to 29 MB for about 1,090 files.
From the start of the merge's push, p99 is 7.30, 8.18 and 7.81 s. The push of the branch took 4.1 to 4.5 s. A follower spent 0.67 CPU-seconds and 2.7 MB ahead.

The busiest voter had 34 to 35% of the connections. The run of 0.2.0 was even too, so the voter that once accepted only a tenth was not reproduced, and the
[reason that I give](one-connection.md#problem) for it is read from the code.

## Rooflines and profile
Each server's link carries 550 to 600 MB/s, so the bytes need 4.5 to 5.2 s. The agents' cores need 2.8 s. p99 is about 1.55 times the links' roofline.

| Share of a voter's samples | Idle | libcrypto | Weir | Kernel | The VM's tunnel |
|---|---|---|---|---|---|
| The first 1.3 s | 22% | 31% | 14% | | |
| The rest | 43% | 9% | 8% | 12% | 11% |

The agents' machines are 72% idle in the first part, and 60% in the rest. So the storm is 1.3 s of handshakes, then full links, then the last agents' checkouts.
About 2 MB of an agent's bytes are random art, and 0.8 MB are file ids, so little is left to compress.

## Targets

| Target | Seen | Result |
|---|---|---|
| p99 4 times below Git's | 4.8 times in the worst storm | Met |
| Following: 10 times | 9.9 times, one storm. The agents' cores need 2.3 s, and an agent waits a mean of 1.07 s for its handshake and its ref request, which it must still make | **Missed** narrowly |
| Small pushes under 1 s | 0.91, 1.32, 0.61 s. The slow ones stand in the queue of 3,000 handshakes in the first second | **Missed** in one storm |
| Ref reads under 100 ms | 108 to 123 ms. The slow ones fall into the seconds in which the links are full | **Missed** |
| Blob reads under 100 ms | 27 to 30 ms | Met |
| A voter's power loss fails no sync, and adds at most 70% | No failure; 29 to 46% more, one storm | Met |
| Stock Git is no slower against Weir | 21.7 s against 38.3, one storm | Met |
| 12,000 followers lag under 60 s, on a quarter of the cores | [42.1 s, and 5.1 to 5.4 of 24 cores](following.md), with simulated clients | Met |
| The large push in half the time | [`weir push` 0.3 times, `git push` 0.75](large-push.md) | Met; **missed** for Git, which needs 0.6 by itself |
| 30 whole-tree followers: 12 times below Git | 7.1 times | **Missed** |
| On capped disks with `--no-flush`: 5 times | 8.1 times | Met |

32 agents on one machine take 1.37 to 1.73 s, and with 0.1.0 1.32 to 2.03 s, so real files are no slower than in that release.
Transfer between hosts was run with following only [on one machine](following.md).

## 30 whole-tree agents
Two-core VMs, seed 2028, build ae327e7 with Weir's default maintenance, and the branch followed for 35 s. Git ran once on each kind of disk.

| Seconds | Sync, p50 | Sync, p99 | With the 10% job, p99 |
|---|---|---|---|
| Git | 20.8 | 27.6 | 28.4 |
| Weir | 2.36, 2.91, 2.72 | 3.87, 3.49, 3.64 | 4.83, 4.45, 4.49 |
| Git, disks capped at 3,000 operations and 125 MiB a second | | 35.4 | 36.2 |
| Weir on those, with `--no-flush` | | 2.87, 3.81, 3.89 | 3.39, 4.45, 4.36 |

A follower spent 2.6 to 5.0 CPU-seconds and 76 to 81 MB ahead. The sync is bound by its two cores, with 5.0 to 5.6 CPU-seconds including the job. Its phases take about 1.0 s to apply
deltas and hash, 0.9 s to write the files, 0.3 s to inspect the tree, and 0.2 s to flush. The target needs 2.3 s on the slowest of 30 VMs whose processors differ by up to a factor of 2.

## What failed
- **40 slots in place of 64**, to shorten the links' queue. Ref reads took 96 ms, and p99 10.2 s. The run proves nothing: the servers had been restarted, and
  every agent had reached the count at which a sync merges its small packs, which raised its CPU time to 0.60 s. The default stayed.
- Agents that were cloned together reach that count together, around their fifth or sixth storm. The merge still runs inside the sync.
- The mirrors' machines lacked a library of fcgiwrap, and 200 machines waited for ten minutes before I saw it. Check that a server answers before the agents' machines start.
