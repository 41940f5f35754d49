# A former leader served stale refs after a handover

Known from the journal as a weakness of an argument (failover-gaps.md). A model that had not written the code reproduced it with default settings, by congesting the leader's incoming
link: after Weir's own handover, that voter listed the refs without a tag that the new leader had acknowledged.

## Cause and fix

etcd 3.4.23 repeats a slow ReadIndex request under one id, so a deposed leader can take a late acknowledgement for a new one. `StaleReadGuard` trusted a read within an election timeout of
the last. That is a lease: a handover deposes sooner, and a stale read renewed it.

The guard is gone. `EtcdClient::read_bounds` always sends a transaction that etcd must propose, and whose range is evaluated at its own position in the Raft log. That position follows every entry
that was committed before the call, whoever leads and whatever the clocks do. The transaction has no put, so etcd's quota and its `NOSPACE` alarm let it pass (`quota.go`, `costTxn`). An old comment said otherwise.

Every caller shares the fix: barriers, the follower's start, the probe that establishes a member's quorum, and an edge's barrier. `trim` keeps a plain read, of which it uses only the constant origin.

| Alternative | Why not |
|---|---|
| Suspend reads after a handover | Followers read through the deposed leader too |
| Compare Raft terms | A stale member reports its stale term |
| Require a later etcd | Debian 12 has none |

## Cost

Measured together with the [majority's confirmation](voter-log-forks-undetected.md), which has the figures. Reads now grow etcd's write-ahead log, so its snapshot every 5,000 Raft entries comes sooner,
and a member that was paused under read load sooner needs a copy of the leader's database. After a power loss of all voters their logs are more often unequal, which the rule of assistance handles.

Test: `EtcdClient.CommitsARaftEntryForEachReadOfTheHead`. The script that found the bug depends on a race and takes 150 s. It passed in its one run with the fix, and was then removed.
