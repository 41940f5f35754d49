# The studio's storm and 3,000 fresh clones

## Problem
[Tree slices](tree-slices.md) were measured with one request at a time. The targets are for 3,000 shallow agents at once: a p99 under 10 s across
a 40,000-file merge, 5 times below Git's, and fresh clones within 1.5 times their roofline. **The 10 s and the clones' target were missed, and the ratio to Git was not measured.**
[Release 0.6.0](#with-bundles-on-ten-cores) ran with simulated agents. The later work, [on one machine](#on-one-machine), cut the server's cost by a tenth to a fifth and ended the clones' failures.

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
My guess is that it walks long hash chains, since the process has 5,300 threads and recent kernels size a process's futex table by its cores. It is [a small part](#each-change-by-itself) of the cost on one machine.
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
[That was not enough](#mass-clones). I rejected taking turns whenever a node says that it is busy, since 16 requests make it so, and one large clone has up to 32.

With one host store for each machine, which the 15 clones share, none failed. These had the timeout of 10 minutes too:

| Workspace | p50, s | p99, s | MB for each agent | Agents' cores need, s | Links need, s | p99 over the larger |
|---|---|---|---|---|---|---|
| Real, all trees | 56.7 | 111.3 | 16.2 | 65.5 | 28.2 | 1.7 |
| Real, `tree:0` | 58.1 | 110.5 | 12.7 | 51.6 | 22.2 | 2.1 |
| Virtual, all trees | 22.6 | 32.7 | 5.4 | 15.3 | 9.4 | 2.1 |
| Virtual, `tree:0` | 14.0 | 21.6 | 1.9 | 4.4 | 3.2 | 4.9 |

The cores' column is the mean machine's; the third slowest needed 90.9, 71.5, 22.8 and 6.2 s. Only the first row's files were checked at once, and the others after their storm.
In a profile of 15 real clones, 22% of the samples were the VM's first touch of fresh pages.

## On one machine
`bench/run compare storm --shallow --bases 1000 --tls` with simulated agents, on `studio` with seed 2701, all 2 million files, 4,000 commits and 100 refs. [benchmarks.md](../docs/benchmarks.md#compare) has the commands.
One voter has 8 cores and 1,000 agents, which have the other 24 cores of an idle machine. The repository was loaded once, and the voter restarted before each storm, so its caches were cold.
The merge's objects were already stored. All agents share one token. An agent receives 1.6 MB in 17 requests, and hashes its blobs at once.

Its trees are built and hashed only afterwards, which takes about a minute for a storm. So that was done only in the clones, the rows with `tree:0`, and two cells of the futex table below: the fleet's code with 128 buckets,
and the new code with 16,384.

**This does not reproduce the fleet's cost.** The fleet's code takes 30 CPU-ms for each agent here, and 150 there. The fleet's figure is the whole VM's: the 2 cores that were busy between storms are about 50 ms of it.
The rest may be the slower processors, the tunnel, the first touch of pages, 50 times the commits, and plans that hedges repeated. I could not separate those.

### Profile
Taken on the busy machine, where cache misses cost more.

| Share of the voter's samples | Before, 400 agents | With the bitset and bulk plans, 1,000 agents |
|---|---|---|
| `plan_tree_slices`, without misses | 27%, of which 14 are the hash set of ordinals | 15% |
| Assembling tree slices, and checkout slices | 8%, 7% | 12%, 11% |
| Misses: trees, subtrees, diffs and records, and libdeflate | 23% | 13% |
| Writing to sockets, and libcrypto | 5%, 4% | 8%, 5% |
| Across those: `LruCache::find` | 18% | About 20% |

No single cost is left. `list_ancestors` is only in the client.

### Each change by itself
Three alternating runs, without watchers.

| The fleet's code with | CPU-ms for each agent | p50, s | p99, s | Decision |
|---|---|---|---|---|
| Nothing | 27.6, 32.7, 30.4 | 3.26, 3.81, 3.59 | 3.88, 4.55, 4.29 | |
| A paged bitset for the planner's 100,000 ordinals, in place of a hash set | 25.2, 25.8, 24.2 | 2.91, 2.98, 2.77 | 3.62, 3.67, 3.47 | Kept |
| Shallow plans in the class `bulk` | 29.7, 31.4, 30.0 | 2.91, 3.20, 2.99 | 4.02, 4.30, 4.09 | Kept, for the median and the pushes below |
| The sort keys of `AdmissionQueue` in one array | 28.6, 30.6, 29.5 | 3.26, 3.48, 3.44 | 3.89, 4.11, 4.01 | Dropped: within the range |
| No move of an LRU entry that is in the newest quarter | 28.2, 33.7, 32.3 | 3.33, 4.02, 3.80 | 3.99, 4.75, 4.55 | Dropped: no gain |
| All four | 23.8, 24.5, 28.0 | 2.42, 2.45, 2.79 | 3.28, 3.31, 3.80 | |

With three voters on 6 cores and 750 agents, bulk plans cut a small push's p99 from 2.22, 3.07 and 0.38 s to 0.59, 0.39 and 0.31 s, and a blob read's from 193 to 351 ms to 124 to 152 ms. The agents' p99 was
4.95 to 5.63 s before, and 5.15 to 6.17 s after. The price is that a shallow fetch with nothing to download now waits behind bulk requests.

**The futex table** has four buckets for each core of the machine: 128 here, and 32 on a voter of the fleet. With 3,000 watchers, CPU-ms for each agent:

| Buckets | 32 | 128 | 16,384 |
|---|---|---|---|
| The fleet's code | 38.0, 34.4 | 35.3, 30.4 | 34.8, 34.2 |
| With the bitset and bulk plans | 30.9, 37.0 | 29.6, 29.1 | 26.6, 31.7 |

With `prctl(PR_FUTEX_HASH)`, 16,384 beat 32 in each of the four pairs, by 0.2 to 5.3 ms, and were no better than 128. A node does not make that call, since the gain is within the range of the runs.
The host was busy in this series, most of all in the new code's runs. It delayed a third pair so much that most of its storms did not run; the two that did had a p99 of 13.7 s (the fleet's code) and 6.8 s (new, 32 buckets).

**`tree:0` gained nothing**, since its plans are small: 20.1 and 20.0 ms before, 19.7 and 20.2 after, with a p99 of 2.8 to 2.9 s.

**Sharing the merge's part of a plan** was not built. The merge changes all of about 900 subtrees, and 1,000 commits change most of them again, so distant bases have few in common. What they share is already cached.

**Connections.** With one voter an agent opens 1.0, and with three 4.7 to 5.0, before and after. Three of those only measure distances and have no handshake, since a simulated agent remembers no nodes.
The fleet's 4.8 also counted every accepted connection, so I do not know how many of them had a handshake.

### Result
One voter's share, with 3,000 watchers on Weir:

| Server | Storms | p50, s | p99, s | CPU-ms for each agent |
|---|---|---|---|---|
| The fleet's code, in the series above | 2 | 4.08, 3.57 | 4.90, 4.31 | 35.3, 30.4 |
| With the bitset and bulk plans, in that series | 2 | 2.98, 2.94 | 4.06, 4.02 | 29.6, 29.1 |
| The fleet's code, in a later series | 3 | 4.65, 4.55, 4.11 | 5.57, 5.49, 5.01 | 40.2, 39.1, 36.4 |
| Tuned Git 2.56, in the later series | 1 | Over 300 | Over 300 | Over 2,290 |

**Git was stopped after five minutes, when 184 of the 1,000 had finished.** It had sent 26 GB, and its 8 cores were busy throughout. It had answered 3,056 requests, including those of the background load, and the agents
need 4,000; most were waiting for the last, for their blobs. Its agents are simulated too, and ask for a thin pack of depth 1 from their own bases.

The new code has no figure in the later series. My script moved the branch back between storms, which a repository without a default branch had begun to refuse.
Three voters on 3 cores with 1,125 agents, three times the fleet's load for each core, have figures only for the fleet's code: a p99 of 13.9 to 17.4 s in five storms, at 37 to 45 CPU-ms. So a longer queue hardly raises the cost.

The voter's cores still bind: 29 ms for each agent is 3.6 s of 8 cores. I estimate the handshake, the encryption and the copies at 5 ms.

### Three pairs with the documented command
42a83d2 and ab0d547 alternated on the idle machine, with `--sides weir` and 3,000 watchers. Both had the simulated agents of ab0d547. Each storm had a fresh voter, which was loaded and not restarted, and got the merge
just before the storm. No agent failed. The trees were built and hashed in the first and the third storm of ab0d547, which added about 4 s to each; the other four skipped that step.

| In the order of the runs | 42a83d2 | ab0d547 |
|---|---|---|
| p50, s | 4.43, 4.63, 4.40 | 3.65, 3.68, 3.37 |
| p99, s | 5.21, 5.54, 5.39 | **5.00, 4.84, 4.57** |
| Server CPU for each agent, ms | 37.4, 39.1, 37.7 | 35.2, 33.8, 33.2 |
| A small push's p99, ms | 208, 389, 340 | 71, 60, 65 |
| A blob read's p99, ms | 172, 173, 229 | 44, 64, 26 |
| The merge's push, s | 2.26, 2.35, 2.25 | 2.28, 2.27, 2.18 |
| The voter's peak anonymous memory, GB | 1.54, 1.52, 1.52 | 1.41, 1.39, 1.42 |

An agent receives 1.61 MB in 19 to 20 requests on both sides. In the medians, p99 and the CPU time fell by a tenth, and a small push's p99 to a fifth.

One more storm ran 70e1e6a on another idle VM, with verified trees and no failure: p50 4.13 s, p99 **5.45 s**, and 38.6 CPU-ms for each agent. A small push's p99 was 69 ms, a blob read's 46 ms, and the merge's push took 2.73 s.
It had no pair, so it does not show whether the VM or the later fixes cost the 9 to 19% of p99 over ab0d547. The old code's small syncs were 3 to 4% slower on that VM.

**The 4.1 s above was not reproduced**, and [figures-0.5.0.md](figures-0.5.0.md#the-studios-shape) has the worst of these four storms. The old code is slower here too, and equals its later series. I did not separate the host's variation from the different loading.

### Mass clones
A twelfth of the fleet, on the busy machine: 250 clones of 97 MB with 8 requests each, three voters with a twelfth of the slots, queue and connections, and one link of 1,150 Mbit/s. The bytes need 169 s of it.
The clients have their default settings.

| Client and server | Failed | p99 of the others, s | p99 over the link's time | Connections | Refusals by the first voter |
|---|---|---|---|---|---|
| Requests never take turns, as in attempts 1 and 2 | **87** | 193 | | 27,352 | 12,374 |
| Turns after two refusals | **15** | 203 | | 10,006 | 2,146 |
| Also no timeout while a queue advances; three runs | **0**, **0**, **0** | 192, 179, 200 | 1.14, 1.06, 1.18 | 8,774 to 10,092 | 2,068 to 2,226 |
| The same after later changes of the transport, on a quieter machine | **0** | 170 | 1.01 | 7,910 | 2,162 |

The first row is today's client with the count of refusals set out of reach, which behaves as the parent of 135f8198. Turns end the collapse, but not the failures. A node serves the oldest transfers first, and a refused one
loses its age. So some clones are refused until the others have finished, which takes longer than any fixed timeout if there are enough of them.

A refusal now says whether a bulk request has ended in the last 10 s, and the timeout counts from the last one that said so. A node that serves nobody still causes an error.

| Other option, not built | Why not |
|---|---|
| A longer default timeout | It moves the limit, and delays the error in an outage |
| Keeping a request in the queue for longer than 5 s | A full queue still refuses, and the refusal is what moves a client to another node |
| No timeout for any refusal as overloaded | A node whose slots are held by stalled clients would hang every command |

Under overload that never ends, a client can now wait without a limit. A clone still opens 31 to 40 connections here, and a small push has a p99 of 2.4 to 5.4 s beside the clones.

## With bundles, on ten cores
The fleet's repository (`studio`, seed 2701, 200,000 commits and refs) on three real voters of b984aaa2, with TLS (P-384), tokens, tmpfs and `cache.memory` of 4 GB. Ten cores ran nothing else, but shared their caches and memory with builds and tests.

**Every client is simulated,** so these times do not compare with the fleet's 30 s. An agent of `weir-bench storm --shallow --bases 1000` makes a real client's requests on its own connections, and applies and hashes its blobs. It writes nothing,
and its trees are built and hashed after the clock. All start at one instant, when the merge's push returns; that push by stock Git takes 4 to 5 s. The first voter is the URL of 48% of them. The 9,000 watchers are sockets of three Python processes,
which ask again when a response ends; no push moves their branches. One client pushes up to 2.3 times a second, and one reads a blob five times a second. The branch was pushed before the agents were prepared.

A first storm has a new merge, 1,000 commits after the last. A repeated one moves the branch back and merges again. *Browsing* is one person at each voter, who opens the views of `bench/run browse` 0.1 s apart. No agent failed, and no watcher was disconnected.

| Agents, in the order of the runs | Storm | p50, s | p99, s | Voters' CPU-ms for each agent | The agent's CPU-ms | Slowest push, s |
|---|---|---|---|---|---|---|
| 3,000 with `tree:0`; five cores for the voters and five for the clients | First | 11.1, 13.0, 13.5 | **13.5, 16.4, 16.5** | **15.7, 18.0, 18.7** | 21 to 24 | 1.9 to 3.3 |
| | First, with browsing | 12.6, 13.7 | 15.3, 17.0 | 17.8, 20.3 | 23, 25 | 2.7, 4.3 |
| | Repeated | 9.0, 9.8 | 12.1, 13.9 | **10.7, 11.9** | 19, 22 | 2.6, 4.9 |
| | Repeated, with browsing | 10.3 | 14.0 | 13.9 | 21 | 2.9 |
| The same with all trees | First | 20.6 | 25.6 | 25.3 | 37 | 3.7 |
| An eighth: 375 with `tree:0` and 1,125 watchers; three cores and seven | First | 3.3 | **3.8** | 28 | 23 | 0.55 |
| | First, with browsing; the first of them after a restart | 4.4, 3.5 | 5.3, 4.5 | 41, 35 | 25, 24 | 0.5 |
| | Repeated | 1.8 | 2.3 | 18 | 24 | 0.14 |

An agent receives 430 to 480 KB in 6 requests, or 1.4 MB with all trees. The voters' time includes etcd, the watchers and the background load: 0.5 to 0.6 cores, or 2 to 3 ms for each of 3,000 agents.

**Ten cores cannot show the target of 5 s.** The simulated agents alone need 63 to 74 CPU-seconds. Their five cores were 90 to 95% busy, and the voters' 54 to 74%. A first storm costs the voters 47 to 56 CPU-seconds, which is 2.0 to 2.3 s of the fleet's 24 cores.
The eighth has the fleet's agents for each core of a voter, which binds there, and met 5 s in its one plain run. It is the harder case for the voters, since an eighth of the agents share the same builds. It has no real agent, whose own sync takes [about 0.4 CPU-seconds](agent-floor-gap.md#a-profile-of-studio).

**10 ms for each agent is missed, also in a repeated storm.** In a profile of a rehearsal, libcrypto had 33% of the voters' samples, much of it in the generic arithmetic of P-384, which [this machine's OpenSSL configuration selects](admission.md#the-key-exchange). The kernel had 27%.
Among the samples with stacks, cuts had 9%, builds of pieces 5%, and the timers that send the watchers' keepalives 5%.

**The slowest push took 2 to 5 s** in each storm of 3,000, where the median was 0.02 s, and a blob read up to 1.5 s. I did not trace them. The voters had a fifth of the fleet's cores, and with the fleet's share a push took at most 0.55 s.

### The web interface beside it
| In three storms of 3,000 | Views | Median, s | The slowest of each storm, s |
|---|---|---|---|
| All but the search of file names | 669 | At most 0.03 | 0.74, 0.24, 0.62 |
| That search | 93 | 0.02 | **2.1, 1.6, 3.9** |

So p99 over all views is 1.3 to 2.9 s, against a target of 1 s. The slow searches are probably each voter's first of the new tree: the merge changes every block of the names' cache, so it [reads every tree again](two-million-commits.md#the-web-interface), now on busy cores.
In the eighth, one such search took 2.2 s, and the others had not ended when the storm did. Any other view took at most 0.54 s there.

With 3,000 agents, browsing left p99 within the noise, and added about 2 ms for each agent. **In the eighth it added 0.7 s or more:** there it was a fifth of the voters' work, with three such searches. A node that rebuilt its names at a lower priority would protect the storm, and slow the search further.

## With bundles, on 200 machines
**Question.** How long do 3,000 real agents take? [Ten cores](#with-bundles-on-ten-cores) could not show it.

Commit 1897b147, on the VMs of [the last full storms](storm-table.md#the-released-build), with the method at the top of this page: 200,000 commits, 9,000 watchers and 2.3 pushes a second. The workspaces are `--agent`, and one site is declared.
The branch was pushed only 10 s before its merge. An agent has a profile of about 60,000 files, and receives 0.45 MB, of which 0.29 come from other hosts. No sync failed, no watcher lost its connection, and every file was hashed.

| Run | Agents | Failed | p50 | p90 | p99 | Last | CPU time / cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Weir 1 | 3,000 | 0 | 5.36 | 7.23 | 8.33 | 9.31 | 4.96 |
| Weir 2 | 3,000 | 0 | 6.59 | 8.08 | 9.25 | 10.7 | 5.05 |
| Weir 3 | 3,000 | 0 | 5.28 | 6.99 | 8.26 | 8.88 | 4.78 |

Seconds until a phase had ended for 50% / 90% / all agents:

| Run | `history` | `plan` | `blobs` | `files` |
|---|---|---|---|---|
| Weir 1 | 1.8 / 4.3 / 6.0 | 4.0 / 6.1 / 8.0 | 4.5 / 6.2 / 8.1 | 4.7 / 6.4 / 8.1 |
| Weir 2 | 1.7 / 5.3 / 6.1 | 5.3 / 6.9 / 9.6 | 5.5 / 7.0 / 9.8 | 5.6 / 7.2 / 10.1 |
| Weir 3 | 1.7 / 4.2 / 4.6 | 4.0 / 5.7 / 7.7 | 4.1 / 5.8 / 7.7 | 4.3 / 6.0 / 8.0 |

The machines' time until p90:

| Run | Machines | User | Kernel | Stolen | Disk wait | Idle | Disk busy | MB/s received | MB/s sent | MB/s read | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Weir 1 | Agents | 24% | 45% | 3% | 1% | 26% | 19% | 1.01 | 0.706 | 15.6 | 39 |
| Weir 1 | Server 0 | 27% | 16% | 2% | 0% | 55% | 4% | 1.4 | 26.2 | 0.0017 | 0.745 |
| Weir 1 | Server 1 | 41% | 23% | 9% | 0% | 28% | 6% | 2.42 | 18.4 | 0.373 | 0.571 |
| Weir 1 | Server 2 | 25% | 16% | 1% | 0% | 58% | 3% | 1.57 | 28.2 | 0.343 | 0.58 |
| Weir 2 | Agents | 24% | 38% | 3% | 1% | 34% | 12% | 0.977 | 0.668 | 3.81 | 34.5 |
| Weir 2 | Server 0 | 34% | 19% | 2% | 0% | 45% | 4% | 1.87 | 92.3 | 0.000507 | 14.4 |
| Weir 2 | Server 1 | 36% | 24% | 15% | 0% | 25% | 11% | 39.4 | 15.7 | 0.361 | 37.5 |
| Weir 2 | Server 2 | 26% | 19% | 0% | 0% | 54% | 5% | 33.7 | 36.2 | 0.132 | 32.3 |
| Weir 3 | Agents | 27% | 44% | 3% | 1% | 24% | 16% | 1.14 | 0.75 | 4.83 | 41.6 |
| Weir 3 | Server 0 | 24% | 14% | 1% | 0% | 61% | 3% | 1.54 | 29.3 | 0.000586 | 0.757 |
| Weir 3 | Server 1 | 40% | 23% | 2% | 0% | 35% | 4% | 2.62 | 26.3 | 0.16 | 0.649 |
| Weir 3 | Server 2 | 23% | 14% | 1% | 0% | 61% | 3% | 1.48 | 28 | 0.152 | 0.65 |

**p99 is 8.3 to 9.3 s, against a target of 5.** Before, it was 13.8 s with `tree:0`, as `--agent` has, and 30 s with all trees. The agents' own cores need 4.8 to 5.1 s at 0.64 to 0.68 CPU-seconds for each, and 6.1 to 6.3 s on the slowest tenth of the machines, so a faster server alone would not meet the target on these VMs.
Beyond that the agents are idle a quarter to a third of the time, and a tenth of them are still in `history` after 4 s. That phase needs [the one tracker](fleet-size.md#what-stands-in-the-way), where 3,000 handshakes of 6 ms take 2.3 s of 8 cores; I did not profile it.
The voters' whole machines used 28 to 37 CPU-ms for each agent, against 77 with `tree:0` before.

Beside the storms, the simulated developers' pushes took 0.06 s at p50, and 0.8, 0.95 and 2.6 s at p99. A ref read took at most 58 ms at p99. Stock Git needs 6 to 8 s for any push at 200,000 refs, the merge's included.

## What failed
- Two agent machines showed neither the cost of the plans nor the collapse. A rehearsal needs the fleet's number of requests for each server core.
- My guess from that rehearsal was that the agents' cores would bind the storm.
- A command on the machine without memory did not return, and the whole fleet idled meanwhile. Give every command a short timeout.
- The observer's and the watchers' records were not copied before that, so there are no latencies of pushes and reads during these storms. In the rehearsal, 1,240 simulated pushes had a p99 of
  0.19 s, and no watcher lost its connection.
- The storm of [3,000 agents with whole histories](storm-3000.md) was not repeated with default maintenance.
- On one machine I expected to see the fleet's cost, and the lookups in the caches to be worth removing. The profile of a busy machine overstated them.
