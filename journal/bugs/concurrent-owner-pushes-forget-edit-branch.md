# Two concurrent pushes of a lock's owner forgot an edit branch

Found by a model that had not written the code, testing the core under load. It needs no fault.

The owner submitted the first version of a file from her branch while she pushed the second to that branch. After her unlock, another user got the lock at the first version.

**Cause.** The check of the submit found that the trunk would have the branch's version, and called the branch obsolete. The second push was committed first, and the log entry of the submit then removed the branch.
Merged edits were already filtered by `last_checked_id`; the owner's edits were not.

**Fix.** From format level 5, `CommitPush` removes no branch that has changed since its checks, in either list. Keeping a branch is safe: a lock request compares the versions again.
In the other order, the second push adds the branch after the removal, which was right already.

**Cost.** One lookup for each obsolete branch. Level 4 keeps its effect, and so the bug.

**Test.** `Model.KeepsAnEditBranchThatChangedAfterThePushWasChecked` fails without the fix. The case `concurrent-owner-pushes-forget-edit-branch` tries the race on the real programs; it passed 60 rounds, and runs 15 in the suite.
