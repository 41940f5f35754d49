# A merged edit branch is not protected again after the trunk is rewound

**Found by** a model that had not written the code, testing the fixes of locks and submits. An edit branch was merged, and `weir admin ref restore` undid that push. Another user then locked the old version, and landed an edit that conflicts with the branch.

**Cause.** From format level 4 on, the push that merges an edit branch erases its record ([why](merged-edit-branch-counts-again.md)). Nothing is left from which a rewind could bring it back. Release 0.3.0 kept the record, unless the lock's owner pushed the merge.

**Fix.** From format level 5 on, the state machine keeps each record that a merge ends, with the branch's tip, for as long as that push is in the audit log. An update that takes commits
from the trunk, be it a force-push, a restoration or a new creation, records the branch again if all of these hold: it [drops the merging tip](rewind-after-revert-revives-edit-branch.md), the branch exists, it still has the merged version, the old trunk included that version, and it is newer than the new trunk's.
Only such an update reads the new table, so no verdict of another push changes. A restoration now also ends the records that it merges, so undoing it works.

A rewind also erased the records that only the *old* trunk included, such as those from before level 4. That is now left to updates that keep the trunk's commits.

**Rejected.**

- Keeping the records, as 0.3.0 did, lets merged branches block locks again after each revert or reuse of a name. Those are more common than a rewind.
- Erasing a record only when it would start to count again was the earlier favourite. It needs a diff at every push to any branch, misses a merge that changes only the merge base, and lets the records of each file grow.
- Keying the record by the merging commit alone fails for a push of several commits that is rewound in two steps.
- Bringing back a deleted branch: whoever merges a branch often deletes it, and the refusal would tell users to merge a commit that an administrator has just removed.

**Limits.** A merge from below level 5, or one that has left the audit log, is not remembered. The owner protects the branch again by locking the file on it.

Two more limits were read from the code, and then seen on the real programs. Both follow from the manual's rule that a branch stops counting once the trunk includes its version, and its "Limits" now name them.

- A merged edit branch was deleted, the trunk was rewound, and the branch was restored. Another user got the lock without its edit. The branch did not exist at the rewind; without the deletion, the lock was refused. After the owner had locked the file on it, it counted again.
- An edit was pushed under a lock to `main`, and `set-default-branch` chose a branch that lacked it. Another user got the lock on the new trunk, and was still refused on `main`. The edit was merged into the trunk of its time.

**Cost.** One record for each merged edit branch, an ancestry query for each push to the trunk while there are such records, and a scan of the records for each rewind.

**Tests:** `restored-trunk-forgets-edit-branch.sh`, `test_lock_records.py`, and `test_lock_model.py`, whose model has the rule.
