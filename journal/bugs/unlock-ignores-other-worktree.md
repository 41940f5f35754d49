# A lock is released although another worktree or branch has an edit

**Known from the journal**, and reproduced by a model that had not written the code. `weir unlock` released a file that was edited in a linked worktree, and a plain `-o unlock` one with an unpushed commit on another branch.

**Cause.** Both checks read one worktree. The push skipped unrelated branches on the theory that such an edit conflicts with the pushed one already. But while the lock is held its owner can resolve that, and afterwards nobody can.

**Fix.** Both check the files, index, detached `HEAD`, stopped rebase and autostash of every worktree, and the push checks every branch. Counting every branch as it is would refuse each later
submit after a squash, so a branch does not count if the pushed commits have made its version. A worktree without an index (`--no-checkout`) has no edits.

**Still open.** Other workspaces cannot be seen. Refusing to release another workspace's lock was rejected: it would need `--force` after each new clone and each `git lfs lock`. A worktree that was moved without
`git worktree repair` is not found. An uncommitted edit in a worktree of another lock scope counts too, which only refuses.

**Cost.** A few Git processes and a scan for each other worktree.

**Tests:** the two `kc5-*-edit-*-other-*` scripts, `test_lock_release.py`.

`unlock-ignores-edit-in-other-workspace.sh` shows what is open, and is expected to fail.
