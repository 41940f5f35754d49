# Admit syncs, not requests

## Problem
With no transfer between hosts, 3,000 agents that each need 90 MB took 351 s, where three links need 155. Half of them finished after 73% of that time, an agent
opened 60 connections and retried 43 times, a voter had 5,174 threads, and a small push took 23 s. [storm-order.md](storm-order.md) had the right idea, but five of its parts
assumed a storm of a few seconds:

| Part | In a long storm |
|---|---|
| A sync's age came from its connection, and counted up to 15 s | After 15 s all syncs were equally old, and an agent's 16 connections had 16 ages |
| A queued request was refused after 5 s | Each refusal led to another node, or another handshake |
| A queued request held a thread | 3,000 agents with 16 requests each overflowed every queue |
| A response kept its slot for 100 ms plus 250 ms for each MiB | Below 4 MB/s for each response all slots were released, which admitted more, which slowed each further |
| Each grant scanned the queue | Time grew with the square of its length |

## Design
[docs/internals/admission.md](../docs/internals/admission.md) describes the result.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| What is admitted | Requests, in the order of their syncs | A slot for a whole sync. An agent that computes, or that shares two cores with 14 others, would leave the link idle, and no fixed count suits both |
| How a request waits without a thread | `admit()` unwinds the handler, which runs again later | A gate before the handler cannot tell a bulk request from a small one without its body. A separate request for a turn costs a round trip, and each endpoint would have to check it |
| How many responses run | A probe: does the node send faster with more? | A configured link rate is wrong by default. A share of the highest rate ever seen stays too low if only slow clients have come, and too high after one local client. Queueing delay alone misses a switch that drops instead, and a proxy |
| Uneven voters | A client waits at three nodes, and its next piece goes to the first that answers | One node for each sync makes the slowest voter the tail |
| Long syncs and false ages | Every 16th slot goes to the longest wait. In a model that moves the median from 0.50 to 0.52 of the last | A quantum of bytes needs state for each sync, or trust |
| Watches | The same suspension. Heartbeats are keepalives, so they wake no worker | One thread that writes all frames would block on a watcher that does not read |

## Measured
Three voters shared two cores, in one network namespace, with TLS. `tc` capped each voter's port at 400 Mbit/s, with a queue of 200 ms. Light agents shared two other cores in one process. Each used the
real transport with 16 threads, read the ref, and fetched and discarded the plan and checkout slices of a merge (`full` with 9,000 files): 11.2 MB in 37 requests. Two probes pushed and read a ref
three times a second, each on a new connection. **The machine was overloaded throughout** (a load of 100 to 570 on 32 cores), so trust counts and ratios more than latencies. Each row is one storm.

| 200 agents; the links need 15.6 s | p99 over that | p50 over p99 | Connections for each agent | Threads of a voter | Ref read p50, p90, s | Push p50, p90, s |
|---|---|---|---|---|---|---|
| 0.5.0 | 1.80 | 0.89 | 32† | 1,149 | 0.18, 3.0 | 1.1, 5.1 |
| | 1.47 | 0.97 | 27† | 776 | 0.23, 1.4 | 0.46, 1.5 |
| Suspension, the window, and a limit for each node; ordered by age | 1.22 | 0.80 | 11† | 351 | 0.58, 2.3 | 0.81, 1.3 |
| | 1.30 | 0.81 | 13† | 357 | 0.69, 2.8 | 0.93, 2.7 |
| | 1.22 | 0.90 | 12 | 433 | 0.50, 2.6 | 1.5, 2.6 |
| Ordered by the stated start, and no extra connections for distance | 1.09 | 0.66 | 4.4 | 205 | 0.18, 0.62 | 0.29, 0.51 |
| | 1.22 | 0.83 | 7.4 | 327 | 0.39, 2.0 | 0.45, 2.1 |
| | 1.19 | 0.84 | 8.1 | 361 | 0.33, 2.1 | 0.67, 1.0 |
| | 1.23 | 0.74 | 7.3 | 316 | 0.43, 2.0 | 0.63, 1.0 |
| **Every probe is judged** | 1.16 | 0.64 | 3.9 | 162 | 0.23, 0.49 | 0.33, 0.76 |
| | 1.13 | 0.70 | 5.9 | 303 | 0.28, 0.80 | 0.39, 0.85 |
| | 1.20 | 0.68 | 4.4 | 221 | 0.24, 0.79 | 0.35, 1.1 |

† These agents remembered no nodes, so four of the connections discovered them and measured distances. The three parts of the first step were not measured apart.

| The last version, other storms | p99 over the links' time | p50 over p99 | Connections | Threads | Ref read | Push |
|---|---|---|---|---|---|---|
| **600 agents**; 46.8 s | **1.05** | **0.55** | **4.0** | 280 | 0.14, 0.25 | 0.20, 0.39 |
| Links of 600, 400 and 200 Mbit/s | 1.18 | 0.66 | 5.5 | 271 | 0.19, 1.4 | 0.31, 0.79 |
| Beside 90 clones by Git's protocol that read nothing or 32 KB a second | 1.08 | 0.62 | 4.9 | 263 | 0.17, 0.58 | 0.24, 1.2 |
| Agents of 0.5.0 | 1.85 | 0.92 | 32† | 961 | 0.22, 1.7 | 0.28, 0.81 |

No sync failed, and only the agents of 0.5.0 were refused: 12 times each, where nodes of 0.5.0 had refused none, since they admitted nearly all. With 600 agents of 0.5.0 the load's process ran out of descriptors.

The aims were 1.2, 0.6, four connections, 0.2 s for a ref read and 1 s for a push. The storm of 600 meets them but for the ref read. Its slowest ref read took 1.2 s, and its slowest push 0.98 s. With 200 agents the slowest took 1.6 to 3.3 s.

- Handshakes and cold caches fill the first 2 to 4 s on these cores, which counts for more in a short storm.
- 16 to 24 responses keep 0.5 to 2 MB in the link's queue. That is 10 to 40 ms for each of a ref read's round trips at this rate, and would be a tenth of that on a 4 Gbit/s link.

| 8,500 watchers of one token on one node, default settings | Cores | Threads | Refused or closed |
|---|---|---|---|
| 0.5.0 | 1.32, for the 4,500 that it admits | 4,577 | 3,984 |
| Suspended | 0.34, beside other load | 90 | 626 |
| The notifier also skips its pass while nothing changes | 0.28 | 87 | 225 |

The machine allows a node 9,000 connections. Above 7,875 it closes those that stall for 1 s, and the load's 8,500 handshakes shared two cores. A later run without TLS confirmed that: 8,500 watchers that sent their requests at once lost no connection in 20 s, and 8,500 that first stayed silent for 2.5 s lost 626, which is the excess and the second row's figure. An open watch is never closed. The load does not connect again, as `weir watch` does.

With a load that connects one watcher after another and reconnects (`bench/harness/watchers.py`), 8bbf06e5 held 8,500 watchers over TLS on 73 threads, and closed none. Two periods of 15 s took 0.21 and 0.22 cores, beside other load.
With 2.3 pushes a second to a branch that 2,125 of them watch, it took 0.53 cores, the pushes included.

## Wrong guesses
- **An age orders nothing in a storm.** The first version sent only the sync's age. The node subtracts it from the request's arrival, so the error is the request's delay, up to a
  second. The agents began within milliseconds, so each request drew a new rank: p50 was 0.80 to 0.90 of p99, no better than before. The client's wall clock gives one value for all requests and nodes.
- **Distant clients need more connections.** I allowed four for each node above 60 ms. A saturated link and busy cores make every client look distant, as in [one-connection.md](one-connection.md).
  That gave 11 to 13 connections for each agent, and was removed. For the same reason a node ignores a connection's distance while a near client shows a queue.
- **No waiter, nothing to decide.** At a storm's start, responses that wait for a peer release their slots, so one voter had admitted 188. Its next probe raised the limit above that, the queue was empty, and the window
  stood still. That voter sent 120 to 150 responses at once to the end, and its clients saw no queue and opened more connections. Now a probe is always judged, and an unused limit decays.

## A machine's agents, and small syncs
[On 200 machines](storm-table.md#what-binds-now) p99 was 1.40 times the links' time, although the last download ended at 1.16. The 15 agents of a machine start within a fraction of a second, so they were neighbours in
every queue, and the last machines had 15 trees to write at once. A plan got only every 16th slot, so each of a sync's first requests waited 15 to 25 s. So would those of a developer's small sync.

`StormSimulation` runs the real scheduler and window for 3,000 agents on 200 two-core machines, with the CPU times of that run and three links of 575 MB/s. With the old order it gives 1.25 to 1.37, near the real figure.
Cells are p99 over the links' time for three seeds. The last column is another traffic: 3,000 machines with one agent each, which arrive at the links' full rate.

| Order of large transfers | Machines start within 1 s | Within 5 s | Within 30 s | Steady arrivals: p99, s |
|---|---|---|---|---|
| By the sync's start | 1.25 to 1.33 | 1.32 to 1.37 | 1.19 to 1.24 | 10 to 13 |
| The start plus a random delay of up to 2 s | 1.13 to 1.16 | 1.20 to 1.29 | 1.18 to 1.23 | 10 to 13 |
| **Up to 10 s** | **1.09 to 1.10** | **1.11 to 1.13** | **1.09 to 1.13** | **14 to 16** |
| Up to 30 s | 1.09 | 1.09 to 1.11 | 1.01 to 1.06 | 18 to 24 |
| Up to 60 s | 1.09 to 1.10 | 1.08 | 0.98 to 1.01 | 23 to 31 |
| The start plus 1 s for each earlier agent of the machine | 1.08 | 1.07 | 1.01 to 1.07 | 10 to 13 |

With 10 s, p50 is 0.51 to 0.56 of p99. The last row is the best, but the simulation knows each agent's machine, and a node does not: containers have addresses of their own, an office behind one address would be
delayed as one machine, and the nodes would have to agree on each agent's rank. A hash of the start needs no state. It costs steady traffic a third of its p99 at the links' full rate, and 0 to 22% at 88% of it.

Serving small transfers first changes no cell by more than 0.01. A small sync in the middle of the storm takes 0.8 s with it, all of which is its own computation, and 86 to 98 s without.
The client marks them, since it knows a transfer's size from its plan. A quantum of bytes for every sync would have ended all agents of a storm of 3 MB each late.

What is left is the start, in which all 15 agents plan at once and the links idle for about 4 s, and the last agent's own files.

**On processes.** One voter with 2 to 4 slots, behind `tc` at 450 Mbit/s, and 30 real `--agent` workspaces of 12 MB each on three cores, ten to a core. The cores started 0.4 s apart. Three alternating pairs, at a load average of 120:

| | Last agent over the link's 6.4 s | A small sync in the storm, s |
|---|---|---|
| Before | 1.38, 1.40, 1.44 | 1.8, 2.0, 1.9 |
| After | 1.26, 1.24, 1.20 | 0.27, 0.26, 0.17 |

At 200 Mbit/s, where the cores matter less, one pair gave 1.13 and 1.09, and 5.6 and 0.22 s.

## Not done
- Not measured: the shuffled order on real machines, distant clients, and a storm of stock Git. The rule for distant clients has no test.
- Stock Git and requests above 64 KiB wait on a thread, and so does a queued TLS handshake.
- A small transfer still waits at one node only, and offers itself to the others with a growing delay.
- Agents behind a slow site's link hold slots against others of the same identity, until a probe admits a fast one.
- Where hosts serve each other, a client marks the pieces that it takes from a node as a small transfer, however many they are.

## The key exchange
The test machine's OpenSSL configuration prefers P-384, at 3.8 ms a handshake against 0.7 for X25519. That order is an administrator's policy, and not OpenSSL's default, so Weir keeps following it.
Fewer connections remove most of the cost. All figures here include P-384.

## One system call for many TLS records
OpenSSL writes each record of 16 KiB by itself, and with `TCP_NODELAY` each became a packet. An earlier prototype had been set aside, since the link bound the storm. But the test machines' links are tunnels that cost
CPU time for each packet, hosts send through the same code, and the floor program already buffers its records. A write of up to 512 KiB is now encrypted into memory and sent with one call.

Two `curl` processes read the 96 MB of `full`'s pieces twelve times from one voter, on a loopback with an MTU of 60,000. Six alternating runs, at a load average of 200:

| | Server CPU-ms for each MB | Packets for each MB, both ways |
|---|---|---|
| A call for each record | 1.28 to 1.66 | 95 |
| **One call** | 1.09 to 1.23 | 30 |
| nginx, on the same files and with the same cipher | 1.10 to 1.31 | 94 |

`BIO_f_buffer` would have been shorter, but the socket's count of sent bytes would then lead the kernel's by a whole buffer, and a slow reader would look stalled.
