# The storm on 100 and on 500 machines

**Question.** Does a storm of lone agents take at most 1.25 times as long on 500 machines as on 100? The [simulation](piece-scheduler.md) says that the time grows with the logarithm of the hosts' number, but it has no tracker's CPU time,
no handshakes and no real network, and one machine cannot run 500 agents with two cores each. The floor runs on both fleets as a control, since the VMs' network itself changes above 256 machines: it then delays the first packet to each peer.

## Method
Commit 9177b363, the preset `full`, one site, and one `--agent` workspace on each two-core VM, with three 8-core voters. The 100 machines ran three merges, each with Weir and then with the floor. Then 396 machines joined them,
since no more than 500 VMs were to be had, and all 496 ran the same three merges from new clones on empty voters. Each agent wrote 40,000 files and received 90 to 98 MB. No sync failed, and every file was hashed.

## Result
| Run | Agents | Failed | p50 | p90 | p99 | Last | CPU time / cores | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Floor, 100, merge 1 | 100 | 0 | 1.76 | 1.95 | 2.4 | 2.41 | 1.49 |  |  |
| Weir, 100, merge 1 | 100 | 0 | 3.18 | 3.5 | 3.84 | 3.84 | 2.22 | 2.4 | 1.6 |
| Floor, 100, merge 2 | 100 | 0 | 1.79 | 2 | 2.38 | 3.6 | 1.47 |  |  |
| Weir, 100, merge 2 | 100 | 0 | 3.21 | 3.52 | 4.07 | 4.96 | 2.28 | 2.38 | 1.71 |
| Floor, 100, merge 3 | 100 | 0 | 1.77 | 2.06 | 2.31 | 2.47 | 1.47 |  |  |
| Weir, 100, merge 3 | 100 | 0 | 3.48 | 4.03 | 4.46 | 4.65 | 2.25 | 2.31 | 1.93 |
| Floor, 496, merge 1 | 496 | 0 | 1.73 | 2.07 | 2.86 | 3.31 | 1.44 |  |  |
| Weir, 496, merge 1 | 496 | 0 | 3.65 | 4 | 5.14 | 6.58 | 2.19 | 2.86 | 1.79 |
| Floor, 496, merge 2 | 496 | 0 | 1.77 | 2.04 | 2.94 | 3.2 | 1.43 |  |  |
| Weir, 496, merge 2 | 496 | 0 | 3.51 | 3.81 | 5.23 | 5.69 | 2.19 | 2.94 | 1.78 |
| Floor, 496, merge 3 | 496 | 0 | 1.73 | 2 | 2.66 | 3.09 | 1.42 |  |  |
| Weir, 496, merge 3 | 496 | 0 | 3.82 | 4.19 | 4.94 | 5.5 | 2.16 | 2.66 | 1.85 |

| 496 machines over 100, for each merge | p50 | p99 |
|---|---|---|
| Weir | 1.15, 1.09, 1.10 | **1.34, 1.29, 1.11** |
| The floor | 0.98, 0.99, 0.98 | 1.19, 1.24, 1.15 |

**The target of 1.25 is missed in two of three storms**, and the median is 1.29. The floor's p99 grows by a fifth too, with an unchanged median, so most of the growth is the chance of a slow VM among more machines.

Seconds until a phase had ended for 50% / 90% / all agents:

| Run | `history` | `plan` | `blobs` | `inspect` | `files` | `flush` | `index` | `clean` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Weir, 100, merge 1 | 0.0 / 0.1 / 0.1 | 0.3 / 0.3 / 0.5 | 1.9 / 2.0 / 2.2 | 1.9 / 2.1 / 2.3 | 3.0 / 3.3 / 3.7 | 3.1 / 3.4 / 3.7 | 3.1 / 3.4 / 3.7 | 3.1 / 3.5 / 3.8 |
| Weir, 100, merge 2 | 0.1 / 0.1 / 0.1 | 0.3 / 0.4 / 0.6 | 1.8 / 1.9 / 2.3 | 1.9 / 2.0 / 2.5 | 3.0 / 3.3 / 4.6 | 3.1 / 3.4 / 4.7 | 3.1 / 3.4 / 4.8 | 3.2 / 3.5 / 4.9 |
| Weir, 100, merge 3 | 0.0 / 0.3 / 0.4 | 0.5 / 0.7 / 0.8 | 2.1 / 2.5 / 2.8 | 2.2 / 2.6 / 2.9 | 3.3 / 3.8 / 4.3 | 3.4 / 3.9 / 4.5 | 3.4 / 3.9 / 4.5 | 3.4 / 4.0 / 4.6 |
| Weir, 496, merge 1 | 0.5 / 0.5 / 0.6 | 0.7 / 0.8 / 1.1 | 2.3 / 2.5 / 3.1 | 2.4 / 2.5 / 3.2 | 3.4 / 3.8 / 5.9 | 3.5 / 3.9 / 6.1 | 3.6 / 3.9 / 6.2 | 3.6 / 4.0 / 6.5 |
| Weir, 496, merge 2 | 0.5 / 0.5 / 0.6 | 0.7 / 0.8 / 1.0 | 2.1 / 2.2 / 2.7 | 2.2 / 2.3 / 3.0 | 3.3 / 3.6 / 5.3 | 3.4 / 3.7 / 5.4 | 3.4 / 3.7 / 5.4 | 3.5 / 3.8 / 5.5 |
| Weir, 496, merge 3 | 0.5 / 0.6 / 0.6 | 0.8 / 0.8 / 1.1 | 2.5 / 2.7 / 2.9 | 2.6 / 2.7 / 3.0 | 3.6 / 3.9 / 5.1 | 3.7 / 4.0 / 5.3 | 3.7 / 4.0 / 5.3 | 3.8 / 4.1 / 5.4 |

The machines' time until p90, in the second merge:

| Run | Machines | User | Kernel | Stolen | Disk wait | Idle | Disk busy | MB/s received | MB/s sent | MB/s read | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Weir, 100, merge 2 | Agents | 23% | 45% | 5% | 2% | 26% | 25% | 28 | 27.5 | 3.01 | 191 |
| Weir, 100, merge 2 | Server 0 | 9% | 12% | 26% | 0% | 53% | 9% | 3.89 | 19.2 | 0 | 0.662 |
| Weir, 100, merge 2 | Server 1 | 6% | 8% | 6% | 0% | 80% | 4% | 4.89 | 28.2 | 0.00233 | 0.679 |
| Weir, 100, merge 2 | Server 2 | 5% | 6% | 7% | 0% | 82% | 6% | 0.336 | 17.2 | 0 | 0.64 |
| Weir, 496, merge 2 | Agents | 21% | 39% | 4% | 2% | 35% | 23% | 25.7 | 25.5 | 3.24 | 174 |
| Weir, 496, merge 2 | Server 0 | 23% | 16% | 0% | 0% | 61% | 2% | 19 | 55.6 | 0 | 0.849 |
| Weir, 496, merge 2 | Server 1 | 8% | 8% | 1% | 0% | 82% | 5% | 4.67 | 31.4 | 0.00215 | 0.859 |
| Weir, 496, merge 2 | Server 2 | 6% | 8% | 5% | 0% | 80% | 5% | 4.98 | 24.2 | 0 | 0.872 |

## What stands in the way
The distribution of the pieces does not slow down: `blobs` takes 1.4 to 1.7 s at the median on 496 machines, and 1.5 to 1.6 on 100. All of the median's growth is in `history`, which takes 0.5 s in place of 0.05.

That phase takes its trees from other hosts, so it needs a claim at the site's one tracker. A quarter of the agents ended it within 0.13 s, and the others together after 0.45 to 0.59 s.
In that half second server 0 accepted 350 to 420 connections and used 2.9 CPU-seconds, and each of the others 40 to 70 connections and about one. These machines' OpenSSL configuration selects P-384,
for which [a handshake costs a node 4 to 6 ms](admission.md), so the handshakes account for most of that time. That is an inference from the counters: the voter was not profiled.

| Option | Why not |
|---|---|
| Name X25519 in Weir | It would override the administrator's policy, and OpenSSL's default already is X25519 |
| Several trackers for a site | The trees need one order of arrival for each piece. A host would then connect to every tracker, and each would have as many handshakes |
| Take the trees from a node, and connect to the tracker meanwhile | It hides at most the 0.3 s of `history` and `plan`, and fresh clones need the sharing of trees. Not built |

My first guess was the network's delay of first packets. The floor's median did not move, and the slow agents were spread evenly over the three voters that they polled.

Beside the storms of 496, p99 was 0.69, 0.99 and 1.16 s for a small push, of 31 to 42 each, and at most 32 ms for a ref read. Each slowest push began while the agents were ending, when the benchmark itself pushes a ref from every machine; the next slowest took 0.59 s.
