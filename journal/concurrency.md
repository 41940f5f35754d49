# Blocking threads, not coroutines

## Problem

A node must hold 12,000 polling connections and 3,000 transfers at once, and its handlers do long,
deeply nested work: resolve a delta, find a bad checksum, read the range from a peer, go on. One
concurrency style had to serve the server, the client and the replication code.

## Options

| Option | For | Against |
|---|---|---|
| Asio coroutines throughout | Few threads | Every function that may read through from a peer becomes a coroutine, down to the object reader. Disk reads and page faults on mapped files block anyway |
| Event loop for sockets, pool for handlers | Common | Two thread switches per request, and a queue with its own back-pressure between each handler and its socket |
| A thread per connection | Simplest | 12,000 idle threads |
| **A thread per request; idle connections in epoll** | Straight-line code; a blocked write is the back-pressure | Thousands of threads at a peak |

Only the last was built; the others were rejected by reasoning, not measured. The deciding point was
the first row: read-through makes the lowest layer wait on the network, and with coroutines that
fact would appear in every signature above it.

## How

The workers use the leader/followers pattern on one epoll instance with one-shot events. The thread
that is woken serves the request, so there is no hand-off. Beast parses, and
OpenSSL runs directly on non-blocking sockets. Beast's own synchronous reads were not usable, because
they have no timeout.

The client is [libcurl](http-client.md). Its easy interface pushes data into a callback, but the pack
readers pull, so each pooled handle has its own multi handle, which `read()` drives.

## Admission and slow readers

Counting admitted requests alone has no good limit: near the core count, a few stalled readers stop
the node; near the client count, thousands of requests compute at once. So a class has two limits. A
request is *running* except while its thread waits in `poll` on a socket, which the socket reports
through a thread-local listener (`util/blocking.h`). Running requests bound the CPU, and admitted
requests bound the memory. A request that wakes does not queue again, so no admitted response
stalls for the sake of a new one. Waits on peers count as blocked too; otherwise two edges that fill
from each other could hold all of each other's slots.

## A wrong guess

The credential retry first caught the `unauthenticated` exception. The transport of `weir` accepts
error statuses in order to read them itself, so the retry never ran there and credential helpers were
ignored. Only the end-to-end test through an edge showed it. The retry now looks at the status.

## Twins: threads, coalescers and retries

A review of 0.2.0 counted seven thread helpers, five request coalescers, five retry mechanisms and eight counted loops. Those that did the same job
were merged. The reasons for the others are argued from the code; no merged variant of them was built or timed.

**Coalescers.** The batchers of missing objects and of piece claims were the same algorithm, and are now `RequestBatcher`.

| Remains | Why it is not `RequestBatcher` |
|---|---|
| `SingleFlight` | Its keys are separate computations, each on its caller's thread. Batching would serialize them |
| `ReadBarrier` | A caller must not join the read in progress, which may have started before an acknowledged write. Joining it is the purpose of the other two |
| An edge's fills | A caller claims some blocks and reads others' bytes from the disk afterwards. It shares an outage with them, but no other failure, which may concern bytes that they do not need |

**Retries.** Every counted loop of attempts, and the rounds among a node's peers, now use `RetrySchedule`.

| Remains | Why it is not `RetrySchedule` |
|---|---|
| The client's `RetryPolicy` and `OperationRetryPolicy` | They choose the node and whether waiting can help, from the kinds of failure, and never sleep, so their tests need no clock. They share its `Backoff` |
| `OutageWait` | It is called from inside a read, and decides by a budget that all requests share |
| The backoff of etcd's restarts and of reclaiming space | It outlives the call: neither ever gives up, and other work runs between the attempts |

**Threads.** There is one pool for work that computes, oneTBB's, and one with a queue for work that blocks, `WorkQueue`. A blocked task would idle a core of the first.

| Remains | Why it is neither |
|---|---|
| `run_on_threads` | Its threads end with the call. oneTBB's idle workers spin, which cost a short client process more than its work ([storm.md](storm.md)). Calls nest, which would deadlock a bounded queue |
| `run_pipeline` | It is oneTBB's pipeline, so compaction and indexing stay inside their arena's share of the cores |
| `OrderedStages` | Its stages block on the network or the disk, and each serial stage must never wait behind another task |
| The HTTP server's workers | They take requests from epoll, with no handoff, on stacks that do not count against `RLIMIT_DATA` |
| `PeriodicTask` | One thread for each timer, so that a stalled peer delays no other timer |

## A crash at exit

On a loaded machine, one `weir evict` in a run of the test suite printed its result and then died of SIGSEGV. The kernel's log had the address: `pthread_detach` of glibc 2.36,
which reads the thread's descriptor after it has marked the thread as detached. By then the thread may have ended and unmapped it. A breakpoint showed the caller:
oneTBB, which at exit tells each worker to stop and then detaches it.

Each program now keeps a handle of the scheduler for good, and the breakpoint is no longer reached. The race itself was not reproduced, and has no test.
`_exit` would also skip the leak checker, and `tbb::finalize` would wait for a task of a detached thread.
