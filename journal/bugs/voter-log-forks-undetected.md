# One voter's log forked, and nothing noticed

Found by a model that had not written the code, testing what Weir assumes of etcd. After a flipped bit in a member's `consistent_index`, or a restart just after etcd's `NOSPACE` alarm,
one voter stayed `ready`, listed old refs, and acknowledged pushes that the others lacked.

## Cause

Raft agrees on the order of requests, but each member applies them alone, and a revision only counts what that member applied. The flipped bit makes it skip requests. The restart makes it
apply puts that the alarm had refused. Neither leaves a gap, and voters never compared their logs.

## Fix

`MajorityLog` stands between a voter and its member, and knows no trigger.

1. The follower only *stages* entries. They are published once a majority of the active voters has staged the same checksums at the same sequence numbers. Every reader, the acknowledgement of a submit,
   edges, garbage collection and the stored state use the published state, so one check covers them all.
2. A barrier takes the latest of a majority's heads. Rule 1 alone misses a member that skipped the last entries: its log is a true prefix.
   A member with extra entries reports a head that never comes, so a barrier that has waited for a second reads the head again.
3. A voter that a majority contradicts has its member replaced. Its state was never wrong, so it is kept.

With a minority diverged, every majority has a right member. The whole unpublished range is compared, since a member that skips one entry and repeats another has the right head.

| Alternative | Why not |
|---|---|
| Chain the checksums, or compare and swap on the head | The forked member evaluates the condition on its own database, and continues its own chain |
| Compare positions periodically | Wrong answers until the next comparison, and a state that must be discarded |
| Confirm only in the barrier and the submit | Watches, edges and the collector read the state without either |
| etcd's corruption check | Periodic, and its alarm stops the whole cluster |
| Ask peers for their applied position in place of a proposal | Cheaper, but a restart lowers that position |

Three deadlocks showed while designing it. The quorum comes from the staged membership, because the published one may name only removed voters. A snapshot is served without waiting for the head to be published,
because the caller may be the voter whose confirmation is missing. And peers answer from their staged state, or each would wait for the other.
Each peer has a thread (`VoterPoll`), since cancelling the slower peer's call would close its connection in every round.

## What remains

- A voter of an earlier release lacks the routes and counts as agreeing, so the protection is whole only after the upgrade. A state that forked before it is refused, and needs `state/` deleted.
- With one of three voters down and the other two different, both refuse. If no majority has the same log, only `recover` helps. etcd's replay after an alarm is detected, not prevented: see [the case that this misses](crash-after-space-alarm.md).

## Cost

Reads and writes need `weir-server` on a majority, where its etcd sufficed. A barrier makes one Raft proposal on each voter. Three voters on one overloaded machine (load average over 200 on 32 cores), old and new alternately,
medians of 150 sequential requests, with the [proposed barrier](stale-read-after-handover.md):

| | 0.3.0 | Now |
|---|---|---|
| Ref listing | 10.4, 4.2, 5.1 ms | 14.6, 13.6, 13.0 ms |
| One log entry | 395.5 (a stall of the machine is the guess), 8.7, 9.6 ms | 16.8, 15.0, 13.8 ms |
| Idle CPU of the cluster, in % of a core | 14.4, 15.6, 14.6 | 22.8, 22.8, 22.2 |

Tests: `DivergedVoterTest` (four shapes of fork), `MajorityLogTest`, `Replica.ServesASnapshotWhileTheHeadAwaitsTheCallersConfirmation`, and the case `flipped-bit-in-etcd-database-loses-push`.
The script for the alarm was removed: it depended on a race, and on a count of Raft entries that barriers now change. An adapted copy passed its four complete runs, but no fork occurred in them,
so they show nothing. Extra entries were provoked on real members by lowering `consistent_index`: the voter was contradicted and replaced, and gave no wrong answer (one run).
