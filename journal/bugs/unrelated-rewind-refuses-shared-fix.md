# A rewind of an unrelated commit made submits call a shared fix removed

**Found by** a model that had not written the code, testing the fixes of locks and submits. One fix was submitted to team and to main. After a restoration of main that kept the fix, the submit of team was refused:
"was removed from main". No release had this bug; it came with [siblings](replay-on-other-branch-lands-again.md).

**Cause.** The check for removed commits asks only whether a rewound tip reaches an id. That sufficed for new commits and their copies, which the branch does not reach. A sibling can still be on the branch.

**Fix.** The siblings of a commit count as removed only if the branch reaches none of them. If it reaches one, it has the change, and `check_siblings` decides whether the submit could undo later work.

**Rejected.** Leaving out only the reached siblings still refuses a fix that was dropped under its own id and then landed again as a replay.

**Other places.** `check_merged_commits` uses the same function. A commit with a reached copy is taken as landed, or refused, before this check.

**Cost.** Up to three more ancestry queries for a submit that has siblings. The tester also measured 3.4 s for a merge of 9,000 replayed commits: `check_siblings` made an ancestry query for each, which is quadratic.
That query now comes after the comparison of files, which most commits do not get past. Not measured again.

**Tests:** `rewind-of-other-commit-refuses-shared-fix.sh`, `test_removed_commit_that_has_landed_again_does_not_stop_its_copy`.
