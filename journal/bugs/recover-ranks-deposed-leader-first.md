# `recover` ranked a deposed leader above a voter with an acknowledged push

Found by a model that had not written the code, testing the operator's tools.

A leader was cut off during one write, and logged three retries of it. The other two voters acknowledged a push. After a loss of the quorum, `recover` printed
entry 14 for the old leader and 12 for the other voter, so the runbook chose the old leader and lost the push.

## Cause and fix

The printed number was the sequence after a replay that includes uncommitted entries. Raft orders logs by the term of the last entry first.

`recover` now prints one number whose digits are the count of ancestor histories, the term and the sequence, and then the last two by themselves. Terms restart
in each history, hence the first part. Within a term, sequences are in the order of Raft's indexes, and equal sequences mean equal states.

Printing only the pair was rejected: operators and their scripts compare one number, and would go on comparing the sequence.

## What remains

A voter whose etcd files do not contain its state's position, such as one in the middle of a replacement, has no term. `recover` says so, and says to compare its sequence.
No order is right in every case: an entry of an old term that a later leader committed looks uncommitted on a voter that missed that leader.

Test: `tests/cases/operator/recover-ranks-deposed-leader-furthest.sh`.
