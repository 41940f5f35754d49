# A forced sync removed the lock of a running `git commit -a`

Known from the journal ([resumed-clone-meets-git-lock.md](resumed-clone-meets-git-lock.md)).

**How it showed.** Git keeps the new index in `index.lock` while a hook runs, and reads an absent file as an empty index. After the sync had exited with 0, it committed the deletion of every file.
A forced sync in a linked worktree did the same to a commit in the main worktree, whose work it has no right to discard.

**Fix.** The holder of an index's lock gets 3 s to end, and is then killed with a warning, before its lock is removed. A holder is a Git process that has the lock open, or whose child has it in `GIT_INDEX_FILE` while it has not itself.
Both are compared by inode, so a pager's Git or a file monitor is never killed. If the holder is an ancestor, as for a sync in a hook, the sync exits with 3.
A linked worktree leaves the locks of the main worktree's index, HEAD and submodules alone.

**Other places.** `git commit PATH` has a second lock, `next-index-PID.lock`. A mount's sync removed `index.lock` once more after the fetch, at any age; it now uses the same function.
The removal ran before the workspace's lock was taken, and could hit the Git of another `weir` command; it now runs under that lock. The holder of a ref's lock fails when that is removed, and changes nothing.

**Rejected.** Exit code 3 while the holder lives: a job that hangs in a hook would stop its agent for good, and `--force` promises to end at the commit whatever the last job left.
Leaving something in place of the lock that makes the holder fail: any file there also blocks the next job's Git.

**What remains.** A Git of another user, unless `weir` is root, or in a PID namespace that `/proc` does not show, cannot be told from a dead one. Its lock is removed as before. So is that of a library. Later fixes cover [the hook of the killed Git](hook-of-killed-git-recreates-index-lock.md) and [a holder that cannot be identified](forced-sync-misses-holder-without-index-variable.md).

**An attempt to find the holder without `/proc`.** During the hook of Git 2.39, a write lease, `flock` and `lockf` on `index.lock` were all granted, and Git had no file of the repository open. So the kernel shows nothing on that file that tells a live holder from a killed one.
Keeping every lock that holds a complete index, whenever the sync is in a container, would stop an agent for good after each job that was killed in a hook.

**Cost.** Up to 3 s more if an index's lock exists while any Git runs in the repository.

**Tests.** The first five of `test_forced_sync_leftovers.py`. `forced-sync-in-container-removes-live-lock` shows what remains.
