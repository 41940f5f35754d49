# One request for each source

## Problem
In the [storm of 3,000](storm-table.md#3000-agents) an agent opened 30 to 36 connections, where the floor opens 5. Each piece was a request of its own, on one of eight threads that each needed a connection to each
of four parents, and each rare piece of an interval had a tree, and so a parent, of its own. With one agent a machine, 90 MB took 1.9 s. The choice of sources had never run with more than a few faulty hosts.

## The digest stays signed
The plan was to check pieces against digests in the node's plan, and delete the signature. A plan is sent before a cold bundle is built, and chunks, history slices and single blobs are in no plan.

| How a digest reaches a host | Verdict |
|---|---|
| The plan waits for every build | The first agent waits for the whole bundle |
| A host asks the tracker for the digests that it lacks | At the front of a cold transfer every host asks once for each round trip. Those digests die with the tracker, and every copy must come from that one node, since nodes need not build equal bytes. Reasoned |
| Hosts pass pieces on unchecked, and the objects' ids catch damage | One liar near the root sends its whole subtree to the nodes. Reasoned |
| **The node signs the digest, and it travels with the piece** | Kept. No request, and no state in a node. Ed25519 costs an agent about 24 ms for the merge's 220 pieces, beside 54 ms for the SHA-256 that any digest needs |

So the plan's digests were deleted instead.

## The protocol
| Option | Verdict |
|---|---|
| One long response for each parent | HTTP/1.1 cannot add or withdraw a piece without a new connection, and chunks are requested as the file advances |
| **Up to 16 ids in a request; the host sends those that it has, and waits for the first only** | Chosen. Every request is short, so the scheduler needs no timer and no cancellation, and a piece is never in two requests |

A piece is hashed and written through a buffer of 256 KiB. A lock for each piece replaced the one marker "this host is downloading something", and makes workspaces that share a host store download once.

## What the simulation changed
The real tracker and schedulers run on a model of links of 125 MB/s, each 0.7 to 1.3 times that, with 64 pieces of 90 MB in all. It has no processors or disks. One copy takes 0.72 s. Cells are the mean p99 of 8 to 16 seeds for 200 hosts, in seconds.

| Change | No fault | A tenth crawl | A tenth withhold |
|---|---|---|---|
| The first version, on the old trees | 2.91 | 7.07 | 9.23 |
| Sources take turns at a lagging parent's pieces; pieces are dealt to stripes, not hashed; the first interior hosts have one interior child; the model stops charging a crawler a full share | 2.60 | 3.19 | 3.62 |
| Two interior children in place of three | 2.48 | 3.16 | 3.50 |
| **The first four hosts form a chain** | 1.98 | 2.78 | 3.11 |
| That with three interior children | 2.18 | 2.83 | 3.28 |
| That without idle sources taking over | 2.04 | 2.79 | 3.15 |
| That also without the rule for lag | 1.86 | 4.46 | 5.00 |

- **Wrong guess:** I counted copies, and thought the first host's 2.25 were the limit. The cause was fairness between connections: the second host got three stripes through one connection, which had a fifth of the first host's link.
- **A slow link to the nodes collapsed.** At 5 MB/s the first host's eight parallel pieces took longer than the 3.5 s after which the next host asked a node. That slowed the first further, until nobody had finished after 120 s.
  The released code has the same rule, with 4.5 s. Now a source that is downloading is trusted for 10 s, and for 60 s far from the nodes, and a fallback sends one request at a time. A paused command is found by its heartbeat instead.
  The price is a withholding first host: the worst seed went from 6.4 to 13.8 s.
- **Crawling hosts blamed their sources,** and took 528 copies from the nodes. After two slow sources in a row, a host now suspects its own link. Five in a row was tried, and sent 12 copies.
- **One healthy host in 10,000 took 31 s.** Two of its parents had failed, and the other two crawled at just above the minimum rate, so none looked slow beside another. A failed source is now replaced by a new one: 6 s.
- **Idle sources must not take over.** They gained 3% above. But a host claims chunks only as its file advances, about 16 pieces ahead, and then a source that lacks a piece holds it back from the parent that has it.
  With 200 pieces of 2 MB, p99 was 14.0 s with that rule and 9.9 s without, against 7.5 s when all are claimed at once. The rule is deleted. Claiming 32 ahead gave 9.7 s with the rule, so a longer window is the next step.
- **A rate that decays with each request is unstable.** With waits of 60 ms, a few empty answers made healthy parents look slow, and that p99 became 15.7 s. With a decay by time it is 10.0 s, and 9.4 s with the real waits.

10,000 hosts that start within 1 s, with faults in a tenth of them at 0.5 s; the mean of two seeds, before the last two of those changes. Every healthy host finished.

| Fault | p50, s | p99, s | Last, s | Copies from the nodes | Copies received | Connections |
|---|---|---|---|---|---|---|
| None | 2.11 | 2.55 | 2.90 | 1.00 | 1.000 | 4.0 |
| Killed | 2.19 | 2.63 | 2.98 | 1.00 | 1.000 | 4.2 |
| Paused | 2.40 | 2.90 | 3.32 | 1.00 | 1.000 | 4.2 |
| Crawling at 1% | 2.55 | 3.27 | 4.32 | 1.04 | 1.000 | 4.0 |
| Lying | 2.31 | 2.75 | 3.14 | 1.00 | 1.006 | 4.3 |
| Withholding | 2.70 | 3.49 | 4.74 | 1.00 | 1.000 | 4.0 |
| Killed, paused and crawling | 2.34 | 2.92 | 3.67 | 1.05 | 1.000 | 4.2 |
| Only the tracker, replaced after 1 s | 2.55 | 3.56 | 4.09 | 2.00 | 1.000 | 4.0 |
| Killed, paused, crawling, lying, and the tracker | 2.90 | 3.81 | 4.25 | 2.04 | 1.002 | 4.2 |

The hosts' mixed faults add 15% to the download's p99. A tracker that is lost while half of the hosts have yet to claim adds its whole failover, 1 s here and up to 2 s in the real client: 49% in the last row, which misses 30% for the download alone.
The unit test loses it after the last claim.

## Real processes
One shared machine, four cores, loopback. One run each unless two are given, so the counts are the evidence. "Before" is 469ea38b.

| Storm | | Before | After |
|---|---|---|---|
| 12 hosts; eight files of 12 MB and 1,500 small ones | Connections for each host, nodes included | 27.9, 29.0 | 7.8, 8.2 |
| | The command's CPU-s | 0.96, 0.99 | 0.67, 0.72 |
| 8 agents, `full`, by `perf` | CPU-ms of the daemon, for each agent | 267 | 207 |
| | CPU-ms of the downloading threads | 462 | 446 |

Of the daemon's 207 ms for 84 MB, AES and the socket's writes, which the floor pays too, are 51 ms, and reading the files 23. A thread for each notification of a stored piece costs over 30 ms; a lasting connection to the daemon would save that.
The daemon was not run beside `weir-floor`.

40 hosts that each need 21 MB opened 5.7 connections each, and the nodes sent one copy. The last took 3.8 s; with four hosts killed 3.7 s, with four commands paused 3.9 s, and with their daemons paused too 5.5 s. No host received a byte twice.

## Faults from the start, in a small site
The faults above come after 0.5 s and at one runnable thread for each core. With 30 hosts, a tenth of them faulty from the start, and 150 seeds, the simulation shows a gap: **a crawling host at position 0, 1 or 2 of the chain delays every host**, to 60 to 120 s in place of 1.5.
A host of the chain has one connected source, so none looks slow beside another; pieces trickle in, so no new connection is opened; and the minimum rate falls with the load.

| Seeds above 20 s, with e388a781's scheduler | 1 runnable thread a core | 20 |
|---|---|---|
| Unchanged | 4 | 28 |
| A piece that is 1 s old and has one connected source is also asked of another | 1 | 12 |
| Also, the second host asks a node after 3 s | 1 | 4, but two copies in every slow storm |
| Neither, but the changes of [the lone download](lone-download.md), which are in use | 1 | 6; the worst reaches the simulation's limit of 120 s |

A lost tracker costs about its failover time. For 1,500 hosts and two seeds, with the hosts' faults, p99 grew by 73 and 100% with 2 s, by 34 and 53% with 1 s, and by 6 and 47% with none.

**Shorter delays do not reach 30%.** These are means of six seeds' p99, for 200 hosts that claim 220 pieces of 90 MB within 0.4 s. With no fault it is 1.62 s. A slow host has 2% of a link.

| Delay of the probe, and of the second source | Slow host at position 0 | 1 | 2 | 3 | Copies from the nodes with no fault |
|---|---|---|---|---|---|
| **3 s and 2 s** | 4.77 | 3.58 | 2.71 | 2.61 | 1.000 |
| 1.5 s and 1 s | 4.32 | 3.87 | 2.72 | 2.61 | 1.000 |
| 0.75 s and 0.5 s | 3.84 | 3.64 | 2.71 | 2.61 | 1.006 |

| Failover of a tracker that is lost | **2 s** | 1 s | 0.5 s |
|---|---|---|---|
| When half of the hosts have claimed | 3.75 | 2.75 | 2.25 |
| After the last claim | 1.62 | 1.62 | 1.62 |

The values in bold stay. A quarter of the delays saves 0.9 s in one of four positions, and starts probes in healthy storms, whose download takes 1.3 to 1.8 s on real machines. A claim's timeout cannot fall to 1 s: a node's keepalive comes once a second,
and a tracker may wait 0.7 s for a lost node's key. The added 1 to 3 s are 18 to 57% of a whole sync of 5.5 s, by estimate. They need a slow host among the first four, or the tracker's loss during the claims.

Thirty real agents on loopback, with a fifth faulty, took 1, 1, 2, 2 and 4 copies from the node. Four of the five extra copies went to agents whose own daemon had been paused, and one followed a killed first host.
