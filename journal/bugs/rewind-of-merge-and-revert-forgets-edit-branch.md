# A rewind of a squash and its revert does not protect the edit branch again (open)

Found by a model that had not written the code, comparing the lock model with the manual.

**How it shows.** An edit branch lands as a squash or a replay, and is reverted. One force-push or restoration drops both commits. The branch is unmerged again, and a lock is granted without its edit.
Two separate rewinds, or a true merge, protect it. The trunk has the same bytes before and after, and nothing is lost.

**Cause.** `record_unmerged_edits` brings a branch back only if the old trunk included its version, which it does not after the revert. The model has the same condition, so its tests agree.

**Not fixed.** Dropping the condition is one line. By reading, a rewrite of the trunk that keeps the squash and the revert under new ids would then bring back each such branch,
which is [the bug](rewind-after-revert-revives-edit-branch.md) that the rule was last changed for. Telling them apart needs a walk of the new commits. Neither was tried.

**Test.** `rewind-of-merge-and-revert-forgets-edit-branch.sh`, which is expected to fail.
