# `weir unlock` misses an edit in the main worktree of a sparse submodule

**Found by** a model that had not written the code, testing the fixes of locks and submits. The command ran in a linked worktree of the submodule, and released the lock.

**Cause.** `git sparse-checkout` moves `core.worktree` to `config.worktree`. The list of worktrees read only `config`, and so did not find the main one.

**Fix.** It reads `config.worktree` first if `extensions.worktreeConfig` is on.

**Test:** `unlock-misses-edit-in-sparse-submodule.sh`.
