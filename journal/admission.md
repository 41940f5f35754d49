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

## Wrong guesses
- **An age orders nothing in a storm.** The first version sent only the sync's age. The node subtracts it from the request's arrival, so the error is the request's delay, up to a
  second. The agents began within milliseconds, so each request drew a new rank: p50 was 0.80 to 0.90 of p99, no better than before. The client's wall clock gives one value for all requests and nodes.
- **Distant clients need more connections.** I allowed four for each node above 60 ms. A saturated link and busy cores make every client look distant, as in [one-connection.md](one-connection.md).
  That gave 11 to 13 connections for each agent, and was removed. For the same reason a node ignores a connection's distance while a near client shows a queue.

## The key exchange
The test machine's OpenSSL configuration prefers P-384, at 3.8 ms a handshake against 0.7 for X25519. That order is an administrator's policy, and not OpenSSL's default, so Weir keeps following it.
Fewer connections remove most of the cost. All figures here include P-384.
