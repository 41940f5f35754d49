# Slow syncs on every voter stopped ref reads

**Found by** a model that had not written the code, testing the core with a record of requests. With 300 ms added to each sync of etcd,
4 or 5 of 6 ref reads got 503 on an idle cluster. It was a regression: 0.3.0 served them.

**Cause.** A read of the head is now a Raft proposal, so it waits for syncs. An attempt had 300 ms, at most 1.2 s, and each success reset that.
Abandoned proposals still ran, ahead of the next attempt. Other timeouts also assumed that a read needs no sync.

**Fix.** `RecentLatency` remembers how long successful reads have lately taken, and extends deadlines in two places: `EtcdClient` and `ReadBarrier`.
To get a first success, attempts alternate between 1.2 s and 2.4 s after five timeouts. A read under 100 ms ends the extension, so failover on healthy disks keeps its timing.
No safety rule depends on these deadlines: the age of a barrier counts from its start.

| Fixed timeout | Effect of a slow sync | Now |
|---|---|---|
| A barrier's round and an append, 300 ms | Reads fail, and entries are repeated | Extended |
| The quorum probe, 2 s | The leader's tasks stop | Extended |
| The start of `follow` and etcd's control calls, 2 s | The node follows no log, and members do not change | Extended |
| The barrier in an edge's long poll, 1 s | The edge leaves its voter, which cancels its own barrier | Extended |
| The barriers of an edge's search for a writable voter (1.5 s), readiness and watches (2 s), loading, tokens and a member's replacement (1 s), and holdings (2.5 s) | Each fails for as long as the disks are slow | Extended |
| The barrier before a push is spooled | The push is spooled, which is its purpose | Never extended; 800 ms in place of 1 s |
| A peer's head in `compare_heads`, 2 s | That comparison is skipped. Reads and publication still need a majority | Unchanged |
| Confirmation of entries, 3 s | It is repeated | Unchanged |
| The latency monitor's probes, 1 and 2 s | They only rank voters | Unchanged |
| A request's 10 s, a member change's 5 s for a peer, and a replacement's 6 s | An error, or a repetition | Unchanged |

**Rejected.** Doubling without a limit lets one lost request delay the recovery from a long outage. Accepting the late answer of an abandoned
attempt needs concurrent rounds through `MajorityLog`, and would leave the other timeouts.

**With 500 ms added**, the edge still failed in 2 of 2 runs. A trace showed a voter's round at 1.5 to 3 s, since proposals queue behind syncs in progress, and the edge's at 3.4 s and more.
A caller waits for two rounds, but the limit of 7 s applied to both together. It now applies to each, and 2 of 3 runs passed on a very busy machine.

**The first slow reads failed**, because deadlines grew only after a first success. In a trace that took 9 s on a voter and 12 s on the edge. The case `slow-syncs-begin` reads and pushes as soon as the delay begins, and failed 5 of 5 runs on 0.4.0.
The late answer that was rejected above is now accepted after all: a voter runs [hedged rounds](edge-waits-for-congested-voter.md) too, with their own poll of the other voters, and the short attempts go on for failovers.
Their first success extends the other timeouts. With hedging on edges alone, 5 of 9 runs passed; with voters too, 20 of 20.
A longer timeout for the attempts themselves was rejected, since each failover would pay it. A late barrier costs up to twice as many proposals.

**Cost.** If the leader dies while the disks are slow, one attempt can wait for up to 7 s, and a barrier for 14 s.

**Tests:** the cases `slow-syncs-begin`, `slow-syncs-stop-reads` and `slow-syncs-stop-edge`. The last failed before the fix, and passed 6 of 6 runs after it. `RecentLatency.LeavesTimeForEachOfTwoSlowCalls` covers the limit.
