# A resumed clone failed on the lock of its own killed Git, and then removed that of a running Git

**Seen** once in a full run, in `test_a_clone_resumes_after_a_kill_at_any_git_command`: the kill came while Git held `config.lock`, and the repeated clone exited with 3.

**Cause.** A clone removes abandoned locks of Git before it populates submodules. A resumed clone first repeats its checkout, which also writes the configuration.

**The first fix was wrong.** It removed every lock of a second's age as soon as the clone had the workspace's lock. A model that had not written the code, testing the clients, repeated a clone while `git commit -a` ran a hook. Git read the absent `index.lock` as an empty index, and committed the deletion of every file. No release had that. But 0.3.0 removed the other locks in the same way, just before the submodules.

**Fix.** Both calls in a clone remove a lock only if this user owns it, no Git process runs in a worktree or the Git directory, and the lock is unchanged after that check. The clone waits 3 s for such a process, since a killed clone's Git outlives it. It never removes the workspace's own `index.lock`, which none of its Git commands takes.

**Rejected.** Looking for an open descriptor: Git closes a lock file while it runs a hook. A marker of a killed run: the user can start Git after the kill too.

**The other caller** is `sync --force`. It must succeed after a job that hangs, so it [kills the holder](forced-sync-removes-lock-of-running-git.md).

**Limits.** A library, or a Git in another PID namespace, is not seen. Beside an idle Git process that [may take locks](resumed-clone-waits-for-path-filters.md), such as a `git diff` in a pager, an abandoned lock stays, and the clone exits with 3 and names it.

**Tests.** The case `resumed-clone-removes-lock-of-running-git`, `test_a_resumed_clone_keeps_the_ref_lock_of_a_running_git` and `test_a_clone_resumes_after_git_was_killed_in_a_change_of_the_configuration`.
