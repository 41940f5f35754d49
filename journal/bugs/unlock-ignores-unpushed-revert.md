# An unlock ignores an unpushed revert after a merge

Found by a model that had not written the code, testing the fixes of unlocks. It is in 0.4.0 too.

**How it showed.** After a merging `git pull`, `weir unlock` released a lock beside an unpushed revert, rename or deletion of the file.

**Cause.** A file counted only if it differed from every base of the local work, and from the current upstream. A merge leaves the old fork point among the bases, and that has the reverted version.

**Fix.** An equal version counts only in a commit from which no other base descends. The local work has merged whatever came after such a commit, so an equal version there is a revert. The same test covers the upstream, and stashes.
A base is never dropped for the upstream's sake: a branch that is merely behind has no edit. The check of a push reads each commit's edits, and did not have the fault.

**Cost.** One walk of the history between two bases, only where a file has equal versions.

**Still open.** If that commit is on a branch that has diverged, as the current upstream or as a second base, the revert is missed. The case `unlock-ignores-revert-to-version-of-other-branch` is expected to fail.
Requiring that branch to have changed the file since the fork was considered. It would refuse the unlock after a pushed edit and its unpushed revert have both landed as copies, so it was not made.

**Tests.** `unlock-ignores-unpushed-revert-after-pull`, and the first two of `test_unlock_destinations.py`. All fail without the fix.
