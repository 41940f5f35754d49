# The hook of a killed Git created `index.lock` again

Found by a model that had not written the code, testing the fixes of workspaces. It came with [the kill](forced-sync-removes-lock-of-running-git.md), and was in no release.

**How it showed.** After a forced sync, the hook of the killed `git commit -a` ran `git add`, whose index is `index.lock`. The next job's Git failed on that file. A hook that ran `git add` in a loop made the sync itself exit with 3.

**Cause.** Only Git was killed. And a lock that kept changing was never examined for a holder.

**Fix.** The holder's descendants that have the lock as `GIT_INDEX_FILE` are killed with it. They are stopped first, from the top, so none forks a process that is missed.
Holders are ended whatever the lock's age, and the locks are listed again afterwards, which finds a killed `git add`'s `index.lock.lock`. The variable is compared by directory and name, since each `git add` replaces the inode.

**Rejected.** Killing every process with the variable: a daemon that a hook starts inherits it, and so does the user's editor. A process in another session is spared, as is a child of Git whose standard input is not `/dev/null`, which Git gives to hooks. That [did not suffice](forced-sync-kills-editor-of-git-without-input.md).

**What remains.** A hook runs on if it has redirected its own standard input, or if something else has killed its Git. If it then creates the lock, the next forced sync removes it.

**Tests.** `hook-of-killed-git-recreates-index-lock`, `test_a_forced_sync_kills_a_hook_but_no_daemon_or_editor`.
