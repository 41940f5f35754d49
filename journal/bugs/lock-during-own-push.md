# A lock during its owner's push recorded no edit branch

Found by a model that had not written the code, with no fault: a user locked a file while the voter still copied her push of it. After her unlock, another user was granted the old version.
Either serial order would have refused him.

## Cause

Each side records the edit branch only if it sees the other. The push's fence ignored new locks of its own author, since they cannot refuse it. The grant used refs from before the push.

## Fix

- From format level 4 on, any new lock on a path of the push makes it check again. That also lets `-o unlock` see the lock.
- If the refs have changed by the time of a grant, the second check also computes the edit branches again, and logs any that is new. This order was only read, and has no test.

## Cost

A push is checked once more for each time that its author locks one of its files meanwhile, and fails after eight.

Tests: `WriteFences.ChecksAPushAgainAfterItsAuthorHasLockedOneOfItsPaths`; `tests/cases/faults/lock-during-own-push-records-no-edit-branch.sh`.
