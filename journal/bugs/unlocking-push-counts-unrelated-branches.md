# An unlocking push is refused because of a branch that loses nothing

**Found by** a model that had not written the code, testing the fixes of locks and submits. Both are regressions from [checking every branch](unlock-ignores-other-worktree.md).

**Another scope.** With unpushed edits of one file on main and on a branch with its own lock scope, each `submit --unlock` was refused because of the other. The check ignored scopes.
Now a branch does not count if the user holds the file's lock in the scope of its upstream, and no ref of the push has that scope. So the edit stays under a lock. Ignoring every branch of another scope
was rejected: an edit with no lock there may have been made under the lock that is released. Uncommitted edits and stashes still count in any scope.

**A squashed branch that has merged the trunk.** The search for a copy of its version left out all commits of the branch, and those now included the copy. It now leaves out only the ancestors of the unpushed edits.
The first attempt compared the branch with its merge base. That misses an unpushed revert of a pushed edit, which now has a test.

**Cost.** For each branch that would refuse the push, one lock query, and one more for each pushed ref.

**Tests:** `unlock-is-refused-for-lock-of-other-scope.sh`, `squashed-branch-that-merged-trunk-blocks-unlock.sh`, `test_lock_release.py`, `test_lock_routes.py`.
