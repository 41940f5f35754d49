# A forced sync removed the lock of a `git commit` that it could not identify (the loss is fixed; the sync is refused)

Found by a model that had not written the code, testing the fixes of workspaces. It is a gap of [the earlier fix](forced-sync-removes-lock-of-running-git.md), and also in 0.4.0.

**How it showed.** A pre-commit hook unset Git's variables and executed another program. The sync removed `index.lock`, and Git committed the deletion of every file.

**Cause.** `git commit` closes its lock, so the only proof that it holds one is `GIT_INDEX_FILE` in a child. A hook can drop that, and a signing program never has it. Without proof, the lock was removed.

**Fix.** A lock with no known holder stays while a `git commit` runs in its Git directory. After 3 s the sync exits with 3 and names the process.
A commit is known not to hold it, and stops nothing, if a child has an index that is no lock, as the editor of a plain `git commit` does, or if it runs in another worktree. The first proof was wrong, and [Git's arguments replaced it](forced-sync-misses-holder-whose-hook-has-other-index.md).

**Rejected.** Killing every `git commit` of the worktree: one without `-a`, or in its post-commit hook, holds nothing, and the lock may be a dead process's.
Inferring the holder from its options and from the times of the process, the lock and the index: start times have a resolution of 10 ms, and a network file system has another clock.

**What remains.** Such a commit that hangs stops forced syncs until somebody ends it (`commit-waiting-for-gpg-stops-forced-sync`). 0.4.0 succeeded there, and left the commit running.

**Tests.** `forced-sync-misses-holder-without-index-variable`, `test_a_forced_sync_is_refused_while_a_commit_waits_for_its_signature`, `test_a_commit_without_the_lock_does_not_stop_a_forced_sync`.
