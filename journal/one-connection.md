# One connection for a small sync

## Problem
In the storm of 3,000 agents each one fetched about 3 MB over about ten TLS connections, and a voter's profile was 55% libcrypto. Three
things opened them: slices went to three nodes by affinity, several at a time to each; every command opened a TCP connection to every node to
measure its distance; and a second of silence started a hedge, which in a storm is every request.

All first requests also went to the node in the URL, and the rest was split by a hash that a few popular profiles make uneven. That is the
likely reason why the voters' counts of accepted connections differed so much.

## Options

| Option | Judgement |
|---|---|
| HTTP/2 or another multiplexed protocol | Not built. It needs a second server stack, and proxies must speak it. On one TCP connection, a lost packet stalls every stream |
| One request that returns the whole sync | Not built. Slices are what caches, edges, peers and retries share, and it would be a second protocol beside them |
| Session tickets kept on disk | Not built. They make a handshake cheaper, but leave ten of them, and put a secret in each workspace |
| **The same requests, one after another, on one connection** | Chosen for a small transfer from a near node. The client verifies one slice while it receives the next |
| **Parallel connections, as before** | Kept for large transfers, distant nodes and peers, where they hide round trips, slow start and loss |

The choice needs the distance, without new connections. Each response says in `Server-Timing` how long the node took, and the rest of the wait is
the round trip. That also holds behind a proxy, where a TCP probe measures only the proxy. The workspace remembers which nodes are near, and each command
draws a random order of them.

Hedging had to change with it. A node sends a keepalive each second, so a client that hears them knows that it is in a queue, and stays there for 4 s.

## Measured
300 agents on 20 two-core VMs, and one two-core server, with TLS. One storm each:

| | p50, s | p99, s | Connections for each agent | Server CPU for each agent, ms |
|---|---|---|---|---|
| 0.2.0 | 12.3 | 15.3 | 5.61 | 80 |
| One connection | 9.27 | 11.4 | 1.24 | 64 |

With one server, 0.2.0 opens fewer connections than with three, so this understates the gain.

At 80 ms with 1% loss each way, 240 agents on 16 VMs used parallel connections to three 2-core servers of this release. The clients alternated, each storm with its own merge, and no sync failed:

| Client | p50, s | p99, s | Connections for each agent | MB for each agent |
|---|---|---|---|---|
| 0.2.0 | 11.9, 10.0 | 16.7, 12.8 | 11.9, 11.8 | 5.4, 4.1 |
| This one, with [tree edits](tree-edits.md) | 8.0, 6.7 | 11.0, 9.3 | 8.0, 7.3 | 3.7, 2.9 |

## A wrong guess
I took the round trip for a property of the network. With 990 agents on one server, the queue on the server's link raised it past the limit for
"near", so the agents went parallel exactly when that hurt most: 3.91 connections each. The limit is now 60 ms while a node says that it is
busy, and [storm-order.md](storm-order.md) bounds that queue.
