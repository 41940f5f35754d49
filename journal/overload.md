# Who gives way under overload

## The problem

Release 0.1.0 bounded the number of admitted requests and nothing else. Load scripts showed four failures.

| Load on one node | Result |
|---|---|
| 300 uploads that stop after 5 KB | Every push slot was held for 10 minutes |
| 8,500 bodies that stop after one byte | Every thread was held, and `/healthz` hung |
| 64 bodies of 60 MiB under a memory cap | `500 std::bad_alloc` |
| A full bulk queue | Status 200, with the refusal inside the pack stream |

A shorter timeout fixes none of them: a push from a laptop may rightly pause for a minute, and an attacker simply reconnects.
The rule that we chose is that a stall costs nothing until someone else needs the resource.

## Options

| Option | Why not, or why |
|---|---|
| Coroutines for all requests | No thread limit, but every handler and the whole storage layer block. A rewrite for one fault |
| Evict stalled threads only | A stall must last a second or two before it is told from a slow link. 10,000 arrivals in that time are 10,000 threads |
| **Receive the header and 64 KiB without a thread, then evict** | Early stalls cost a buffer. To hold a thread or a slot a client must send 64 KiB, and then 4 KiB a second |
| Reserve memory by `Content-Length` | Git's lazy fetches are chunked or gzipped, so each would reserve the 200 MB limit |
| **Reserve as the body grows, with one overdraft** | Growing reservations can deadlock. Letting one request at a time exceed the budget ends that, and adds one request to the bound |
| A small fixed quota for each identity | 3,000 build agents share one token. The share is three quarters, and a free slot goes to whoever holds the fewest |

Time in a stall is a debt that received bytes pay off at 4 KiB a second. A plain "time since the last byte" is reset by one
byte a second.

## What went wrong on the way

- With the budget in place the test still ended in `bad_alloc`, with a quarter of the cap reserved. glibc raises its mmap threshold
  to 32 MiB after the first large `free`, and then keeps such blocks in each of up to 256 arenas. With a fixed threshold of 4 MiB and
  one arena for each core, the same test passes at about 630 MB resident and 930 MB of data (sampled each second).
- Our first guess for that failure was that the sweep evicted live connections, because it counted the buffers of evicted ones
  twice. That bug was real, and fixing it changed nothing.
- `RLIMIT_DATA` counts the whole 8 MiB of a `std::thread` stack, so 1,300 waiting requests would count as 11 GB. Request threads
  now get stacks that the kernel accounts as stacks.
- The threads of a push's pipeline still had such stacks. Of 64 pushes of 24 MB, 12 failed with "Resource temporarily unavailable" under a cap
  of 1,200 MiB, at 424 MB resident, and 45 under 800 MiB. `OrderedStages` and `run_on_threads` now use the same kind of stack. That error is gone.
  Under 800 MiB, 12 pushes are still refused with "the server is out of memory". What exceeds the budget there was not measured.
- Under that cap, some of 64 bodies of 60 MiB got no answer within 60 s on an overloaded machine, which looked like a deadlock. They only queue:
  each counts 240 MiB, so about one runs at a time. With a longer client timeout, all 64 were answered in 19 s and all of 256 in 113 s, 86 of them
  after 60 s. The longest gap between two answers was 1.8 s.

## Keepalives

Native and admin endpoints have no framing that allows filler, and a proxy with an idle timeout cut a push while the server hashed
a 5 GB blob. Interim `1xx` responses would need no client change, but we expected some proxies and HTTP libraries to take one for the
final response, and did not try it. Polling a job id needs state that survives a failover. We chose an envelope that the client asks for:
after 0.75 s of silence the server starts a 200 response, and the real status and header follow inside it. The client keeps its own
timeout, since keepalives come from a timer and prove no progress. The same timer replaced the thread that each push started.

## A long outage of the quorum
A node in no site held each request for 10 s, however long the quorum had been gone.

| Option | Verdict |
|---|---|
| Every node goes [offline](offices.md#offline) after 5 s | No. `weir` would then fail after 10 s in place of waiting out the outage, and Git would fail during a slow election |
| Shorten the wait after 30 s of failed barriers | No. A node that lags by more than the shorter wait would never succeed again |
| **Shorten the wait for the head to 2 s, after 30 s of failed rounds** | Chosen. Any round that succeeds ends it, and a node that is catching up keeps its 10 s |

With two of three voters paused, `git ls-remote` failed after 10 s on the third and on an edge at first, and after 2.0 s from 43 s on. The first command after they had resumed succeeded.
