# An unlock's check of another workspace hangs, refuses wrongly or misses an edit

Found by a model that had not written the code, testing the fixes of unlocks. All five are in [the check of the workspace that took a lock](unlock-ignores-other-worktree.md#another-workspace-on-the-same-machine). The first two were regressions, and were never released.

**It waited without a timeout** for a stopped `weir sync` in that workspace. The check took a `WorkspaceLock` there, which also completes an interrupted checkout, in a workspace that the user had not named.
It now takes the bare lock, with no cleanup. After 5 s it warns, with the workspace's path, and checks without the lock. Skipping a busy workspace was rejected, since that releases a lock beside an edit.
The cost: a locked file that an incomplete checkout has already written may count as an edit, until a `weir sync` there completes it. That only refuses.
Test: `unlock-waits-for-paused-command-in-other-workspace.sh`. `test_unlock_does_not_complete_an_interrupted_checkout` was added later, and fails if the check takes a `WorkspaceLock` again.

**A squashed edit refused the unlock** if the caller was on a new branch. Local commits were compared with the tracking ref of the caller's branch, which the other workspace lacks.
In that case they are now compared with the default branch, as for a detached `HEAD`. Always using the default branch was rejected: an edit for a release branch can equal the version on `main`.
Test: `unlock-on-new-branch-counts-squashed-edit-in-other-workspace.sh`.

**One damaged workspace ended the check of the others**, because one `try` enclosed the loop. Each workspace now has its own, and the warning names it.
Test: `damaged-workspace-ends-unlock-check-of-others.sh`.

**An unregistered workspace was not checked.** Only a clone, a fetch and a mount registered one, so an adopted clone or a copy that had not fetched was unknown. `weir lock` now registers its workspace before it sends the request.
Test: `unlock-ignores-edit-in-unregistered-workspace.sh`.

## An unmounted virtual workspace

`GitDirectory::open` throws for it, so the unlock warned and released the lock beside an edit. The same held for a mount whose process had died.

**Fix.** The unlock mounts that workspace, runs the usual check, and unmounts it (`run_while_mounted`). The registry of mounts is not touched, so `weir daemon restore-mounts` does what it would have done. A dead mount is replaced, and stays mounted.
If the mount fails, as without FUSE, the unlock warns and goes on, as for any damaged workspace.

**Rejected.** A refusal for every unmounted workspace would also refuse unlocks with no edit. Reading the mount's journal would be a second implementation of the status, with conversions, the index and the commits since the last sync.

**Cost.** One mount and unmount, and a start of the daemon. As at any mount, files that were written to the unmounted directory are moved aside, with a warning.
The workspace stays mounted if the unlock is killed, or, with a warning, if a process enters it meanwhile. A `weir mount` that starts and ends during the check is undone.

**Tests.** `unlock-ignores-edit-in-unmounted-workspace.sh`, `test_unlock_checks_an_unmounted_workspace` and `test_unlock_finds_a_commit_in_a_dead_mount`. All fail without the fix.

## A refused unmount made the index unreadable

Found by a model that had not written the code, testing the fix above. While `weir unmount` was refused repeatedly, 11 to 16 of 300 `git status` in the mount failed with `EIO` on the index.
Of two parallel unlocks, one got that error during the other's refused unmount, warned, and released its lock beside an edit.

**Cause.** The mount process closed the `IndexGate`, tried to unmount, and opened the gate again after a refusal. A reader in between was led to `unavailable-index`.

**Fix.** `IndexGate::close_for_unmount` holds the gate's mutex during the attempt, and closes the gate only after a success. A reader waits, and then gets the index or, if the files are gone, `EIO`.
The index is still pending before any unmount. The attempt cannot wait for that mutex, since only the control file system takes it, and the attempt unmounts the tree. The process's own stop, which cannot be refused, closes the gate first, as before.

**Rejected.** Unmounting before the index is suspended would give Git a usable index beside absent files. A test for a busy mount before the attempt would be a race.

**Cost.** A reader of the index waits for one `umount2`, or one run of `fusermount3`.

**Remaining windows**, from reading the code:

- `run_while_mounted` opens the root just after it has seen a live mount. If another command unmounts between the two, the unlock warns and goes on. 120 rounds of two unlocks, started 0 to 350 ms apart, gave no warning.
- A refused attempt still makes the index pending. A Git that resolves the link for its lock file during two successive attempts may fail to take the lock. That was not tested.

**Tests.** `refused-unmount-fails-git-with-eio.sh` and `parallel-unlocks-miss-edit-in-unmounted-workspace.sh`. Both fail without the fix.

## Open: two finds in the last fixes

A model that had not written the code found both. Neither loses anything, and no further fix was tried.

- With two loops of refused unmounts, 3 of 150 `git add` commands could not create `index.lock`. One loop gave none in 400. This is the window between two attempts. The case is `refused-unmount-fails-git-add`.
- On a never-pushed branch with its own scope, a local branch whose edit was squashed refuses the unlock. Comparing with the default branch had avoided that, but released a lock beside an unpushed backport, which is worse.
  The case is `unlock-on-new-release-branch-counts-squashed-edit`.
