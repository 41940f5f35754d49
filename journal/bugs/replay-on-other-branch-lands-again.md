# A commit that was replayed on another branch lands again (open)

**Found by** a model that had not written the code, testing submits. A was replayed on a team's branch, which landed on main, where the copy was reverted. A's author merged main and submitted, which undid the revert.

**Cause.** The records of landed commits are keyed by branch, and a submit reads only those of its target.

**Not fixed.** Reading every branch's records would cost a lookup for each branch and commit. A fix needs an index by submitted id, and so a new format level. The landing query and the check for removed
commits must use it too.

**Test:** `tests/cases/trunk/commit-replayed-on-team-branch-undoes-revert.sh`, expected to fail.
