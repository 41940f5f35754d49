# A merged edit branch is not protected again after the trunk is rewound (open)

**Found by** a model that had not written the code, testing the fixes of locks and submits. An edit branch was merged, and `weir admin ref restore` undid that push. Another user then locked the old version, and landed an edit that conflicts with the branch.

**Cause.** From format level 4 on, the push that merges an edit branch erases its record ([why](merged-edit-branch-counts-again.md)). Nothing is left from which a rewind could bring it back. Release 0.3.0 kept the record, unless the lock's owner pushed the merge.

**Why it stays open.** Each remedy changes the rules and their reference model, which have broken in every review. None was tried.

- Keeping the records, as 0.3.0 did, lets merged branches block locks again after each revert or reuse of a name. Those are more common than a rewind.
- A record could be erased only when it would start to count again: at a fast-forward of the trunk that changes the file, or at a push to the edit branch, if the old trunk includes the old branch. This is the most promising.
- A record could keep the trunk commit that merged it, and count whenever the trunk does not reach that. It needs a new table, and an end for such records.

No commit is lost: the branch still has the edit. Its owner protects it again by locking the file on that branch.

**Test:** `restored-trunk-forgets-edit-branch.sh` is expected to fail.
