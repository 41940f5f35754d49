# Positions from two histories

## Problem

`weir-server recover` abandons the end of the log. Three reproductions followed the runbook with a voter or an edge that had
applied the abandoned entries:

| Symptom | Cause |
|---|---|
| A repeated push was acknowledged and stored no object | The re-added voter had loaded its old catalog, installed the new snapshot, and compared segment counters with `>=`. Its old catalog seemed newer, and had the push's objects |
| An edge listed a commit and answered `not our ref` for it | The same comparison |
| A watch resumed, and never reported that the branch had gone back | Ids jumped by 2^32, so a lost position looked like an old one |

The catalog was one case of a kind. Reading the server for values that follow the log gave: the applied catalog version, the index
of applied entry deletions, the uploader's and the evictor's last segment index, the collector's checkpoint and its epoch, the
ledger's "retired for good" flag, and the caches keyed by `refs_version`.

## Options

| Option | Verdict |
|---|---|
| Add 2^32 to each counter of each repository in `recover` | It makes `>=` false, but keeps the retired flags, and every future counter must be remembered |
| Pair each position with a history id, and make the comparison fail across two | The first plan. Each holder then needs its own reset path, which runs once in years. It does not cover state that is no position, such as that flag |
| Check the history at each start, before loading anything | A node serves object reads from its disk without a quorum, and an edge may be running during the recovery |
| **An `AppliedState` holds one history for life. A node that is offered another stores the snapshot, and is constructed again** | Chosen |

With the last, no component can see two histories, including those that are yet to be written, and the reset path is the ordinary
start. It costs one restart of each node for each recovery. What survives a restart is keyed by object or segment id. `HistoryId` has
equality and no order, and only the log follower compares it.

A new cluster gets a random id too. Otherwise an edge of a destroyed cluster could install the snapshot of its replacement, in which
repository 1 is another repository.

The restart exposed an older fault, in one of the first runs of the runbook tests. A re-added voter restarts within 200 ms of joining, which
is also when etcd promotes it. If it stopped after the promotion and before the log had called it active, etcd needed both of two
voters, while the rejoin rules computed a majority of one and let no lagging voter assist. The cluster waited for ever, as it would have
after any crash at that moment. A voter now counts itself in that majority, whatever its phase.

## Positions outside the cluster

Released clients keep a watch position as one integer, and scripts pass it through JSON. A second field was therefore impossible, and
an id in the high bits would exceed 2^53. Instead each history allocates from a random offset below 2^44. The fixed jump was not enough:
two recoveries from one image used the same ids. Two such histories of a million ids each now overlap with probability 10^-7.

Log sequences keep the fixed jump, since each has its entry's checksum. A node of a sibling history is then either behind the new
origin and replaces its state, or has diverged and refuses. Letting it follow any sibling was rejected: with two live siblings, an edge
would alternate between them.

`recover` used to keep the edges in the membership. A clone would then have announced its higher membership version to the original's
edges, which trust the same authority. Edges list themselves at each start, so it now drops them.

## A watch of an idle branch

A CI loop saves the position of its branch's last update. After the retention period, an expired update of any other ref made
that position invalid.

| Option | Verdict |
|---|---|
| Print a line for progress | Changes the output that scripts parse |
| Keep the last expired id of every name | Grows with each short-lived branch |
| Keep it for existing refs, and one id for all deleted refs | `release` also means `refs/tags/release`, which does not exist, so any deleted branch would count |
| **Keep it for existing refs, and for each directory of deleted refs, cut to three components** | Chosen. It errs only toward exit 5 |

## Old voters

Two old voters that were started with their `etcd/` formed a quorum, and acknowledged pushes that step 4 of the runbook then dropped.

| Question | Answer | Rejected |
|---|---|---|
| Which of two histories is later? | `recover` already adds 2^32 to the membership's version, and a voter's status has the membership. No message changed | A list of ancestors in the state |
| Is a token in the bucket from a recovery, or from a staging clone? Both run `recover` | The token holds the membership. Only one that has kept a voter's URL stops the old cluster | Stopping at any token lets a clone stop production. A mark that `adopt` writes comes at the runbook's last step, too late |
| Where is the finding kept? | In `etcd/`, which the runbook deletes and `recover` renames | The log: it needs a quorum, which would first have accepted pushes. Memory: the cluster would resume after a restart while the recovered voter is down |
| What about a former voter that is being added, whose state is still the old one? | It has no log until it is listed, and then records the history that it joined | The listing alone: a token can be a minute old |

A voter asks the others before it starts etcd, and waits up to 2 s for the bucket before it listens. So it accepts nothing if either is reachable then.

## What remains

Disks that are rolled back without `recover` keep their history id. An edge that was ahead refuses for as long as the voters can compare
its position, but not if it returns after they have trimmed that part of the log.
