# An unlock's check of another workspace hangs, refuses wrongly or misses an edit

Found by a model that had not written the code, testing the fixes of unlocks. All five are in [the check of the workspace that took a lock](unlock-ignores-other-worktree.md#another-workspace-on-the-same-machine). The first two were regressions, and were never released.

**It waited without a timeout** for a stopped `weir sync` in that workspace. The check took a `WorkspaceLock` there, which also completes an interrupted checkout, in a workspace that the user had not named.
It now takes the bare lock, with no cleanup. After 5 s it warns, with the workspace's path, and checks without the lock. Skipping a busy workspace was rejected, since that releases a lock beside an edit.
The cost: a locked file that an incomplete checkout has already written may count as an edit, until a `weir sync` there completes it. That only refuses.
Test: `unlock-waits-for-paused-command-in-other-workspace.sh`. The interrupted checkout is known from reading the code, and has no test.

**A squashed edit refused the unlock** if the caller was on a new branch. Local commits were compared with the tracking ref of the caller's branch, which the other workspace lacks.
In that case they are now compared with the default branch, as for a detached `HEAD`. Always using the default branch was rejected: an edit for a release branch can equal the version on `main`.
Test: `unlock-on-new-branch-counts-squashed-edit-in-other-workspace.sh`.

**One damaged workspace ended the check of the others**, because one `try` enclosed the loop. Each workspace now has its own, and the warning names it.
Test: `damaged-workspace-ends-unlock-check-of-others.sh`.

**An unregistered workspace was not checked.** Only a clone, a fetch and a mount registered one, so an adopted clone or a copy that had not fetched was unknown. `weir lock` now registers its workspace before it sends the request.
Test: `unlock-ignores-edit-in-unregistered-workspace.sh`.

## Still open: an unmounted virtual workspace

`GitDirectory::open` throws for it, so the unlock warns and releases the lock. The check needs the mount to tell which files are edited. No fix was attempted.
A refusal for every unmounted workspace would also refuse unlocks with no edit, and mounting it would undo the user's `weir unmount`. A sound fix reads the mount's journal without a mount.
`unlock-ignores-edit-in-unmounted-workspace.sh` shows it, and is expected to fail.
