# A lock is released although another worktree or branch has an edit

**Known from the journal**, and reproduced by a model that had not written the code. `weir unlock` released a file that was edited in a linked worktree, and a plain `-o unlock` one with an unpushed commit on another branch.

**Cause.** Both checks read one worktree. The push skipped unrelated branches on the theory that such an edit conflicts with the pushed one already. But while the lock is held its owner can resolve that, and afterwards nobody can.

**Fix.** Both check the files, index, detached `HEAD`, stopped rebase and autostash of every worktree, and the push checks every branch. Counting every branch as it is would refuse each later
submit after a squash, so a branch does not count if the pushed commits have made its version. A worktree without an index (`--no-checkout`) has no edits.

**Still open.** Workspaces on other machines cannot be seen. Refusing to release another workspace's lock was rejected: it would need `--force` after each new clone and each `git lfs lock`. A worktree that was moved without
`git worktree repair` is not found. An uncommitted edit in a worktree of another lock scope counts too, which only refuses.

**Cost.** A few Git processes and a scan for each other worktree.

**Tests:** `push-unlock-ignores-edit-on-other-branch` and `unlock-ignores-edit-in-other-worktree`, `test_lock_release.py`.

## Another workspace on the same machine

The server now tells a lock's owner which workspace took it, in a new field that older releases omit and ignore. If that is another one, `weir unlock` finds it among the user's registered workspaces and runs the same check there, also in a mount.
If it is deleted or damaged, the unlock warns and succeeds. An unlock in the workspace that took the lock costs nothing more.

A first attempt needed no new field: it checked each workspace whose own record of held locks had the path. Its test showed a wrong refusal: that record outlives a forced unlock from elsewhere, so an abandoned edit refused the release of later locks.

Not covered: a lock that was taken in a linked worktree of the other clone or by `git lfs lock`, an edit in a third workspace, and a push that releases the lock. Nothing on this machine or on the server knows of an edit on another machine,
so only a refusal of every such unlock would cover that.

**Tests:** `unlock-ignores-edit-in-other-workspace.sh`, and `unlock-is-refused-by-other-workspace-without-edit.sh` for what must still succeed. `unlock-ignores-edit-on-other-machine.sh` shows what is open, and is expected to fail.

Testing of this check found [five more bugs](unlock-check-of-other-workspace.md).
