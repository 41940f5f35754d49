# A rewind of a squash and its revert did not protect the edit branch again

Found by a model that had not written the code, comparing the lock model with the manual.

**How it showed.** An edit branch landed as a squash or a replay, and was reverted. One force-push or restoration dropped both commits. The branch was unmerged again, and a lock was granted without its edit.
Two separate rewinds, or a true merge, protected it.

**Cause.** `record_unmerged_edits` brought a branch back only if the old trunk included its version, which it does not after the revert. The model had the same condition, so its tests agreed.

**Fix.** The branch also counts again if no commit of the new trunk has made its version. The trunk then has neither the edit nor a decision against it. The other conditions stay: the update drops the merging commit,
the branch still has that version, and that is newer than the trunk's. The model has the new rule.

**Rejected.** Dropping the condition. A rewrite of the trunk that keeps the squash and the revert under new ids would bring back each such branch, which is [the bug](rewind-after-revert-revives-edit-branch.md) that the rule was last changed for.

**A regression of that fix, never released.** The history index omits gitlinks and changes of the mode alone, so a rewrite that kept such an edit and its revert brought the branch back. Where the index finds no copy, the check now reads the trees of the trunk's commits since the fork point.
Treating both like a deletion was rejected, since it would leave them unprotected. The lock model has only contents, and could not see it. Test: `rewrite-revives-branch-with-reverted-mode-change`, also run with `EDIT=gitlink`.

**Limit.** The history index lists added blobs, so it cannot show whether the new trunk keeps a copy of a deletion. A branch that deleted the file therefore stays ended, as the manual says. It has no content that could be lost.

**Cost.** Such a rewind walks the trunk's commits since the fork point once more for each reverted branch. Not measured.

**Tests.** `rewind-of-merge-and-revert-forgets-edit-branch.sh` and `test_force_push_protects_a_reverted_branch_only_if_it_drops_the_squash`, which fail on 11c93507. `test_lock_model.py` passed with 24 seeds.

## Open: a landed copy of a mode change keeps the edit branch

Found by a model that had not written the code, testing that fix. Release 0.3.0 has it too. A copy of a mode change or gitlink, and a later edit of that path, reach the trunk through a review branch. The lock is then refused at the newest version.
By reading, `list_missing_paths` asks only the history index about stored commits, and that has neither. No fix was tried: reading trees there would put a walk of the trunk into lock requests.
The case `landed-mode-change-keeps-edit-branch` is expected to fail.
