# The format level: new commands in a cluster that is upgraded one node at a time

## Problem

Release 0.1.0 stops applying the log at a command that it does not know. Worse, it treats a known command with a new
field as a failed command, and goes on with a different state. Operators upgrade one node at a time under load, so for
hours both programs apply the same log.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Each node logs "I support level 2" | That entry is itself an unknown command to the others |
| Hide the announcement in an old command, such as a token with a special name | Old nodes would list it, and a node that was rolled back to the old program would still count |
| An operator's command, `admin upgrade` | A step that is forgotten leaves the fixed faults in force |
| **The leader asks every member over HTTP each second, and logs the lowest answer** | An unreachable edge holds the level back until it is removed |

A 0.1.0 node answers the question with 404, which counts as level 1. The command that raises the level names the
membership version that was asked, so a node that joined meanwhile voids it. Edges count, because they apply the log too.

A new cluster logs the level before its membership. No node is ready before the membership, so no request ever sees
level 1 there.

## What the level must cover

Besides new commands, three things change the state that an old node would compute:

- A new record written by an old command, such as the nonce of a ref change. `apply()` reads the level from the state.
- A new value in an old field. The scope `maintain` is stored as 3, and an old node compares scopes with `>=`: it would
  have made every maintainer an administrator. Creating such a token needs level 2.
- A push whose first copy ran at level 1 and whose second runs at level 2. The state records the first id of each
  level, and the old rule still applies to older changes.

Records were positional, so they could not grow. New ones are protobuf messages. `CommitPush` wraps the old
`UpdateRefs` and adds one message, so the compare-and-swap exists once.

## A node that is rolled back

The first version relied on the unknown command to stop an old program. That holds only for a node that reads the
command. One that had stored its state at level 2 and was then started with 0.1.0 became ready, and acknowledged a push
that the other voters rejected for lack of receipts: the push was lost. A snapshot has the same effect on a node with a
new disk. The envelopes of the stored state, of snapshots and of backups now carry the level as their version, which
0.1.0 already checks.

## Level 1 became read-only

Release 0.2.0 could run beside 0.1.0, so pushes, locks, receipts and an edge's fills each had a second path, which only a mixed cluster
reached. A rolling upgrade now starts from 0.2.0, and those paths are deleted, with the lock endpoints of 0.1.0's client.

A cluster that is started on 0.1.0's data is still at level 1 until every member has answered, usually for a second. One rule covers that
time: a command needs level 2 unless it declares otherwise. Those that do are the change of level, the changes of membership (a dead
member must be removable, or the level could never rise), the renewal of pins, which is part of a clone, and the leader's two timers.
A push and a restore check first, since they would write segments before their command. Every `apply()` of level 1 remains, for the replay.
