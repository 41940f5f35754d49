# A commit that was replayed on another branch lands again

**Found by** a model that had not written the code, testing submits. A was replayed on a team's branch, which landed on main, where the copy was reverted. A's author merged main and submitted, which undid the revert.

**Cause.** The records of landed commits are keyed by branch, and a submit read only those of its target.

**Fix.** A submit lists the copies of its new commits on all branches, and the copies of those, since the team's branch may be replayed in turn. A copy that the target reaches stands for the commit. The check for removed
commits and the landing query use the same list.

**Wrong guess.** This was first left open as needing an index by submitted id and a new format level. Alternating seeks in the sorted records and the sorted ids cost, for each branch with records, the smaller of the two counts.
That works at every level, and on the records that exist, which an index would have missed.

**Two replays of one commit** on two branches were at first not recognised as copies of each other. Format level 5 adds an index by landed id, which gives each new commit its *siblings*: its originals and their other copies.
A sibling that was removed from the branch counts like a removed commit, [unless the branch reaches one](unrelated-rewind-refuses-shared-fix.md). One that the branch reaches causes a refusal [if the submit would undo its revert](merge-back-into-team-branch-is-refused.md). Replays from below level 5 have no index entry.

- Treating a sibling as a copy would be wrong. A landed commit stands for its ancestors, and a sibling has other ancestors, so the rest of the team's branch would be acknowledged and not land.
- Refusing every sibling would stop the ordinary merge of a release branch that shares a fix with main.
- A commit that has its sibling as an ancestor was reapplied on purpose, and lands.

**Cost.** A few seeks for each branch that has had a submit within the retention period. Not measured.

**Tests:** `commit-replayed-on-team-branch-undoes-revert.sh`, `second-replay-of-commit-undoes-revert.sh`, `test_submit.py`.
