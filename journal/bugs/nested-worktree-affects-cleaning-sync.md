# A worktree that a cleaning sync removes stopped that sync, or kept an earlier job's settings

**Found by** a model that had not written the code, testing the second fixes of forced syncs. Both forms come from [keeping the settings of linked worktrees](cleaning-sync-keeps-pointers-in-mount.md).
With `core.autocrlf` set and a linked worktree below the workspace, `sync --force --clean --clean-ignored` wrote CRLF and exited with 0. If that worktree's `.git` was empty, every such sync exited with 2.

**Cause.** The reset of conversions opened every other worktree, also one that the same sync was about to remove.

**Fix.** Shared settings stay only for a worktree outside the cleaned tree, or in `.git`. One in the cleaned tree is not opened. A damaged one outside it counts, since it can be repaired, and causes no error. Submodules use the same function.

**Rejected.** Omitting damaged worktrees from `list_other_worktrees`. Its other callers look for unsubmitted work before a lock is released, and would overlook edits.

**What remains.** If the sync fails before it cleans, or the worktree is in a submodule that the sync skips, the worktree outlives its settings. The old values are in `weir-replaced-*`.

**Tests.** The cases `damaged-worktree-stops-cleaning-sync` and `removed-worktree-keeps-settings-of-earlier-job`, and `test_conversion_reset.py`.
