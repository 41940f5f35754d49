# An unlock compares an edit with the wrong branch

Found by a model that had not written the code, testing the fixes of unlocks. Both faults are in 0.4.0 too. A committed edit does not count if the server has a copy, and the check looked for that only in the current branch's upstream.

**`weir unlock --all` on main released a lock of `release`** beside an unpushed cherry-pick there, since main had that version. For a lock outside the current scope, a local branch whose upstream has the value of the lock's trunk is now compared with that trunk.
That also covers a port from `release` to main, and accepts a backport that has landed as a copy. It costs one query if the user has a lock of the default scope and is on another branch, since only the server knows the scopes.

**On a new branch, a squashed and pushed edit refused the unlock**, since that branch has no remote-tracking ref. The default branch now stands in, for local work whose bases it reaches.
Without that condition, a revert of a pushed topic branch to main's version would no longer count.

**That fix had a regression, never released.** The default branch stood in for a lock of any scope, so an unlock on a never-pushed release branch ignored a cherry-pick from main.
It now stands in only for locks of the default scope, also in the check of another workspace. Tests: `unlock-on-unpushed-release-branch-ignores-backport` and `test_default_branch_does_not_hide_a_backport_in_another_workspace`.

**Still open.** A backport on a branch with no upstream is still compared with the current upstream. The case `unlock-all-ignores-backport-without-upstream` is expected to fail.
Comparing every branch with the lock's trunk was rejected: the leftover of a squash into main would refuse the unlock. The fork point cannot tell the two apart while both trunks reach it.

**Tests.** `unlock-all-ignores-unpushed-backport`, `unlock-on-new-branch-counts-squashed-edit` and `test_unlock_of_all_compares_an_edit_with_the_branch_of_its_scope` fail without the fix.
`test_version_of_the_default_branch_does_not_hide_a_revert_on_a_new_branch` checks what must not change.
