# Who is served first in a storm

## Problem
With [one connection](one-connection.md) for each agent, the server's CPU stopped being the limit, and its link became it: 990 agents need 4.4 GB,
and the link of an 8-core VM carries about 600 MB/s. Three things then cost time.

- A fair queue serves every agent's first request before anybody's last. So all agents get their files at the end, and their machines' cores, which
  need about 3 s, are idle until then.
- A response gave up its slot as soon as it waited for the socket. So a thousand responses were in flight, and every small request stood behind them in the link's queue.
- Each node had prepared only the third of the records that affinity sent to it. With one connection, every node needs all of them.

## Changes

| Change | Other options |
|---|---|
| The queue is ordered by the start of the sync, which the node takes from the connection: the time since which it has carried requests with no pause of 2 s. It counts for at most 15 s, so a clone cannot starve later syncs | A header with the client's start time would need clocks and trust |
| A response keeps its slot for its first 100 ms of waiting for the link | A small `max_admitted` bounds the bytes in flight too, but a few slow clients would then hold every slot |
| After a push of 1,000 files or more to any branch, each voter builds all records of that branch's merge | Building them at the merge, as before, is inside the agents' wait |

## Measured
990 agents on 66 two-core VMs, and one 8-core server, which is a third of the large fleet. One storm each, with the order and the prepared records:

| Bound on the bytes in flight | p50, s | p99, s | Connections for each agent | Server CPU for each agent, ms | Small push, p99, s | Ref read, p99, ms |
|---|---|---|---|---|---|---|
| None | 5.93 | 8.79 | 3.91 | 45.6 | Not recorded | Not recorded |
| `max_admitted = 24` | 8.33 | 11.5 | 1.22 | 35.6 | 0.96 | 22 |
| 24 slots, held for 100 ms | 4.61 | 9.81 | 1.28 | 38.8 | 0.93 | 21 |
| **64 slots, held for 100 ms** | 4.43 | 7.38 | 1.25 | 34.4 | 0.86 | 40 |

The first two rows and the last two are from different fleets, and each row has its own merge. Both runs with 24 had a stall of 1 to 2 s whose cause I did not find.
With 64 slots the link carried 550 MB/s from the first second to the last, and agents finished at an even rate.

## The order by itself
300 agents on 20 two-core VMs, and one 4-core server capped at 1.4 Gbit/s, which is the large fleet's bandwidth for each agent. The two orders alternated, each storm
with its own merge and a restarted server. The merges differ in size, so the last column divides by the time that their bytes need on the link.

| Order of the queue | p50, s | p99, s | MB for each agent | p99 over the link's time |
|---|---|---|---|---|
| By the request's arrival | 5.41, 5.29, 5.45 | 6.33, 6.43, 7.19 | 2.85, 2.86, 3.04 | 1.30, 1.31, 1.38 |
| **By the start of the sync** | 3.78, 4.14, 4.22 | 6.01, 6.71, 7.41 | 2.82, 3.39, 3.32 | 1.24, 1.16, 1.30 |

The median gains a quarter. The slowest agents gain about 7% for equal bytes, less than I expected, and nothing in the raw times.

## Large responses
990 stock Git clients on the same fleet each take 11 MB, in two responses. These outlast 100 ms, so nothing bounded them: 95% of the clients had finished at 19 s, when the link was
done, and the rest took up to 65 s, probably in TCP's retransmission timeouts. So a response now earns 250 ms of its slot for each MiB that it sends, up to 2 s.

## Handshakes go first
I had tested only a server whose link was the limit. Three 2-core servers with 750 agents are a quarter of the large fleet, and short of CPU. There a small push waited for up to 10 s.
Its TLS handshake stood in a queue that got one thread for each core, against eight for bulk requests. Agents that waited as long opened a second connection, which made the queue longer.

| Variant, one storm each | Small push, p99, s | Ref read, p99, s | Connections for each agent | Agents' p99, s | MB for each agent |
|---|---|---|---|---|---|
| One handshake for each core; two storms | 10.2, 6.3 | 0.22, 0.19 | 2.60, 2.37 | 11.6, 10.4 | 3.4, 3.7 |
| Eight for each core | 4.6 | 1.73 | 2.28 | 10.1 | 3.3 |
| Four for each core, and four bulk requests | 2.8 | 0.33 | 1.96 | 9.7 | 3.6 |
| **Bulk requests wait until the handshake queue is empty** | 1.1 | 0.23 | 1.58 | 12.8 | 4.5 |
| The same, with four bulk requests for each core | 2.7 | 0.16 | 1.66 | 11.5 | 2.9 |

The wait delays the first agents by about 1 s on these servers. The last two rows' p99 is not comparable: their agents used 0.7 CPU-seconds in place of 0.4, because all of them
reached the count at which a sync merges its small packs. One agent on loopback showed that merge at its sixth storm.

Not built: serving the newest handshake first, which moves the long wait to a push that arrives at the start; and turns for each address, which helps only where agents share machines.
