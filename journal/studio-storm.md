# The studio's storm and 3,000 fresh clones

## Problem
[Tree slices](tree-slices.md) were measured with one request at a time. The targets are for 3,000 shallow agents at once: a p99 under 10 s across
a 40,000-file merge, 5 times below Git's, and fresh clones within 1.5 times their roofline. **The 10 s and the clones' target were missed, and the ratio to Git was not measured.**

## Method
`bench/run fleet --agents 15 --profiles team- --depth 1 --force` on 200 two-core VMs and three 8-core voters, with TLS (P-384) and Linux 7.3. The preset is `studio` with seed 2701:
200,000 commits, then 13 more merges, each after 1,000 commits. Those 1,000 are the agents' bases. They stand for half a day only if a tenth of the studio's 20,000 daily
pushes go to the trunk. There were no locks. The merged branch was on the voters at least a minute before the agents saw its merge.

`fleet watch` kept 9,000 watchers connected and pushed 2.3 times a second, and the observer pushed with stock Git and read. The clients were 6c3bc17e, and the voters that with the
plan cache below. Each storm used a new merge, and each agent its own host store, though the workspaces came from the clones with a shared one below.
Times count from the moment an agent sees the merge.
No sync failed. After each storm HEAD and all paths were checked, and every real file was hashed. The VMs' processors differ by up to a factor of 2, and their network is tunnelled.

## Storms

| Workspace | p50, s | p99, s | MB | Agent, CPU-s | Server, CPU-ms | Connections | Agents' cores need, s | Voters' cores need, s | Links need, s |
|---|---|---|---|---|---|---|---|---|---|
| Real, all trees; storm 1 | 19.7 | **26.7** | 1.8 | 1.60 | 147 | 4.8 | 12.0 | 18.3 | 3.4 |
| Storm 2 | 21.9 | **29.0** | 1.9 | 1.64 | 155 | 4.6 | 12.3 | 19.4 | 3.5 |
| Storm 3 | 22.1 | **30.2** | 1.8 | 1.76 | 141 | 4.8 | 13.2 | 17.7 | 3.4 |
| Real, `tree:0` | 9.1 | **13.8** | 0.44 | 0.77 | 77 | 1.6 | 5.8 | 9.7 | 0.9 |
| Virtual, all trees | 12.8 | **17.5** | 1.7 | 0.87 | 98 | 4.3 | 6.5 | 12.2 | 3.2 |
| Virtual, `tree:0` | 6.8 | **13.0** | 0.20 | 0.24 | 81 | 2.3 | 1.8 | 10.1 | 0.5 |

Bytes, CPU time and connections are for each agent. The last three columns divide the measured work by 400 cores, 24 cores, and three links of 575 MB/s. The servers' figures
are the whole machines', until the last machine has reported. They include the tunnel, the watchers and the observer, which kept about 2 cores of a voter busy between storms.

With 200,000 refs, stock Git needs 7 to 16 s to push the merge, so from the start of that push p99 is 19.5 to 38.7 s. It needs 18 to 22 s for the branch, of which over
16 are the CPU time of `git push` itself.

### The voters' cores bind first
A real agent spends 16 to 17 s in the phase `history`. In storm 1 the sampled voter sent almost nothing for the first 10 s, with 6 to 7 of its cores busy.

| Share of a voter's samples | Idle | Kernel, for Weir | Weir | libcrypto | libc | Tunnel |
|---|---|---|---|---|---|---|
| The first 20 s of storm 1 | 28% | 20% | 16% | 10% | 6% | 7% |

In 9 s of storm 2, with call stacks, 20% of the samples were under `plan_tree_slices`, and 15% in `futex`; the two overlap. Each distinct base needs a plan of its own, over 45,000 changed trees.
A plan with haves is of the class `small`, so up to 512 run at once on 8 cores, and they share the 16 mutexes of the subtree cache. `futex_wake` alone has 8%.
My guess is that it walks long hash chains, since the process has 5,300 threads and recent kernels size a process's futex table by its cores. That was not tested.
The rows with `tree:0` were not profiled on a voter.

### The agents' cores would bind next
With only 30 agents on two such machines, and the same watchers, the slowest sync took 10.3 and 10.3 s with real files, 4.0 s with `tree:0`, and 10.2 s virtual. So a free server would not bring
the default under 10 s. No single cost dominates one of those machines:

| Work of real agents with all trees | Share of the samples |
|---|---|
| Applying the edits of 45,000 trees, and writing them whole as a pack of 35 MB | 26% |
| Inflating, mostly their bases; the stacks of these samples were cut | 9% |
| `fstatat`, mostly of the 60,000 files that `--force` checks | 11% |
| Reading directories for `--clean`, and listing their names twice | 6% |
| Across those: fresh pages 13%, pack index lookups 6% | |

## Git
The mirrors needed 15 to 23 minutes to pack. With **30 agents**, 20 distinct bases and no watchers, Git's slowest sync took 39.6 s, which is 3.9 times Weir's in the runs of 30 above.

**The storm of 3,000 has no figure.** Its preparation is a similar fetch for each agent, four at a time on each machine. It kept the mirrors' cores full, and was unfinished after 280 s.
Then the first mirror's machine ran out of memory and stopped answering. It also takes the harness's 200 stage refs, each of which starts a `git rev-list` over 200,000 refs, and an idle
voter held 2 to 3 GB on it. So the likely cause is the harness and not the fetches.

## Fresh clones
All 3,000 clone one commit at once. With real files and all trees, each needs 99 MB: 172 s of the links.

| Attempt, each agent with its own host store | Result |
|---|---|
| 1. 6c3bc17e | Stopped after about 210 s: 900 had finished, **1,503 had failed**, and 597 were still running. Those that failed were refused as overloaded for `weir.retryTimeout` |
| 2. With the plan cache, cold voters and a timeout of 10 minutes | Stopped after about 200 s, with about a third of the bytes received. **None had finished** |

**Attempt 1.** Each request planned the same 143,000 trees again. `serve_history_plan` had 26 to 31% of a voter's samples, and the futex calls and spin locks about 20% more. The voter sent 150 to 330 MB/s.
A plan of all directories is now cached by its pair of roots, and concurrent misses share one computation. It no longer appeared in the profile of attempt 2.

**Attempt 2** is a congestion collapse. A clone has 8 requests in flight, so each voter had about 8,000 for a queue of 3,072. The voters sent 280 to 350 MB/s at first, and 60 to 180 MB/s after
two minutes. In one interval of under a minute, a voter refused 12,490 of 13,149 requests, accepted 12,567 connections and evicted 5,748. libcrypto had 25% of its samples, and
`AdmissionQueue::acquire` 5%. One machine's 15 clones had 172 open connections.

So a transfer whose request is refused twice now sends one request at a time, until 30 s after its last refusal. That leaves 1,000 requests for each voter.
**Its effect on the fleet was not measured**; a unit test shows only that the requests take turns. I rejected taking turns whenever a node says that it is busy, since 16 requests make it so, and one large clone has up to 32.

With one host store for each machine, which the 15 clones share, none failed. These had the timeout of 10 minutes too:

| Workspace | p50, s | p99, s | MB for each agent | Agents' cores need, s | Links need, s | p99 over the larger |
|---|---|---|---|---|---|---|
| Real, all trees | 56.7 | 111.3 | 16.2 | 65.5 | 28.2 | 1.7 |
| Real, `tree:0` | 58.1 | 110.5 | 12.7 | 51.6 | 22.2 | 2.1 |
| Virtual, all trees | 22.6 | 32.7 | 5.4 | 15.3 | 9.4 | 2.1 |
| Virtual, `tree:0` | 14.0 | 21.6 | 1.9 | 4.4 | 3.2 | 4.9 |

The cores' column is the mean machine's; the third slowest needed 90.9, 71.5, 22.8 and 6.2 s. Only the first row's files were checked at once, and the others after their storm.
In a profile of 15 real clones, 22% of the samples were the VM's first touch of fresh pages.

## What failed
- Two agent machines showed neither the cost of the plans nor the collapse. A rehearsal needs the fleet's number of requests for each server core.
- My guess from that rehearsal was that the agents' cores would bind the storm.
- A command on the machine without memory did not return, and the whole fleet idled meanwhile. Give every command a short timeout.
- The observer's and the watchers' records were not copied before that, so there are no latencies of pushes and reads during these storms. In the rehearsal, 1,240 simulated pushes had a p99 of
  0.19 s, and no watcher lost its connection.
- The storm of [3,000 agents with whole histories](storm-3000.md) was not repeated with default maintenance.
