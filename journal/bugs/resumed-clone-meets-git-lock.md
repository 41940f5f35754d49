# A resumed clone failed on the lock of its own killed Git

**Seen** once in a full run, in `test_a_clone_resumes_after_a_kill_at_any_git_command`: the kill came while Git held `config.lock`, and the repeated clone exited with 3.

**Cause.** A clone removes abandoned locks of Git before it populates submodules. A resumed clone first repeats its checkout, which also writes the configuration.

**Fix.** A resumed clone removes them as soon as it has the workspace's lock.

**Cost.** None. **Test:** `test_a_clone_resumes_after_git_was_killed_in_a_change_of_the_configuration`.
