# `member add` accepted a node of another cluster

Found by a model that had not written the code, testing the operator's tools.

A spare machine had run a cluster of its own, and got a new voter's configuration but kept its data. Once listed, it took the pushes that edges forwarded, and they were lost.
If it had been a clone, every production voter took it for its successor and stopped.

## Cause and fix

`member add` asked the node only for its name and addresses. It now refuses an unlisted node in two cases, before it logs anything.

| The node | Why that test |
|---|---|
| Is a voter whose etcd member runs, for 5 s | It works with nodes of older releases, and for an undeclared copy with the same history id. A removed voter's member runs only until the others reject it |
| Has the state of another history, and either an etcd log or no earlier recovery than the cluster's | Such a node may be waiting now, and start later. A former voter whose `etcd/` was deleted, as the runbook says, passes |

Comparing first history ids was rejected: a recovery at a new URL used to reset that id, and its former voters must still rejoin.

Tests: `tests/cases/operator/member-add-*.sh`.
