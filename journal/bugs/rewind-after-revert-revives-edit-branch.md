# A rewind that kept a merge and its revert brought the edit branch back

**Found by** a model that had not written the code, testing the fixes of locks and submits. An edit branch landed as a replay and was reverted. A restoration undid a later edit, and the next lock was refused with the advice to merge the reverted branch.
No release had this bug; it came with the [records of merged branches](rewound-trunk-forgets-edit-branch.md).

**Cause.** "The old trunk includes the version, and the new one does not" was taken as proof that the merge was undone. After a squash or a replay, inclusion is not monotonic: the revert lacks the version, and any later edit includes it again.
The reference model had the same rule, so its tests agreed.

**Fix.** The record has the trunk's tip after the merging update, and only an update that drops that commit reads it. If the new trunk still includes the version, as after a reworded merge or a rewind into the middle of a push, that update
is recorded as the merging one. So a rewind in two steps still protects the branch.

**Rejected.**

- "The new trunk never had the version" needs no record, but misses a branch that lands, is reverted, lands again and is then rewound. It also cannot see a deletion of the file.
- "The new trunk does not reach the merging tip", without the second record, has this bug again once the trunk has been rewritten.

**Limit.** If one update brings a squash, its revert and a later edit, a force-push to that revert brings the branch back. The branch would also count if that update had ended at the revert.

**Cost.** One object id in each record. A rewind no longer walks history for the branches whose merge it keeps, for which the tester measured 2.85 s with 1,000 branches and 8,000 commits. Not measured again.

**Tests:** `rewind-after-revert-revives-edit-branch.sh`, `test_lock_records.py`, and `test_lock_model.py`, whose model has the new rule.
