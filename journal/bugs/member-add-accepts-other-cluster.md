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

## A recovered cluster still accepted one

Found by another model that had not written the code, testing the operator's tools. After one recovery, any node with fewer recoveries and no `etcd/` passed as a former voter, and its segments were deleted.

`member add` now also compares first history ids. The objection above stays true, since a recovery at a new URL is a clone and gets a new first id. So each clone records the first id of its original, and keeps the
earlier records (`descends_from_cluster`). Only `recover` writes them, and it raises the format level to 4. The refusal of such a node no longer suggests deleting `etcd/`.

Where no record exists, the node is refused, because accepting could delete another cluster's data. That affects a former voter after a recovery that 0.3.0 made at a new URL, or one from an image that had no history id yet. It joins once its
`state/` is deleted too, and keeps its segments. Still accepted: a voter of the original is added to a clone once its `etcd/` is deleted, since that is exactly step 4 of "A lost quorum". A node of 0.3.0 lacks the route, so only its running etcd member shows it.

Tests: `tests/cases/operator/recovered-cluster-adds-node-with-foreign-data.sh` and `test_a_clone_of_a_clone_adds_a_voter_of_the_original`.
