# A repeated `weir lock` reported a conflict and kept locks

Found by a model that had not written the code, testing the fixes of write outcomes. The response to a lock of two files was lost, and a maintainer broke one lock and took it.
The repetition said "nothing was locked", and the other lock stayed.

## Cause

[An earlier fix](lock-rollback-releases-confirmed-lock.md) revoked the grant of an earlier copy only when the latest edit was missing. A conflict with another lock revoked nothing.

## Fix

A conflict that the node sees in its snapshot logs the revocation with the refusal. One that `ChangeLocks::apply` finds is followed by a revocation under the next number, if the workspace holds
any of the paths. Both need format level 4. If locks stay, because another command was granted them or the level is lower, the refusal says how many.

The tester also read that the amendment which records an edit branch after a grant was an acquisition, so it could take a lock again that a push or a maintainer had just released.
From format level 4 on it sets `is_amendment`, and changes only the paths that the workspace still holds.

Tests: `tests/cases/trunk/repeated-lock-reports-conflict-but-keeps-locks.sh`; `WriteFences.AmendsOnlyTheLocksThatAreStillHeld`. No test reaches the revocation after a conflict in `apply`.
