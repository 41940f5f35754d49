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

The second run had a stall of about 2 s whose cause I did not find. It showed that a bound protects the small requests, and that 24 is too tight.
