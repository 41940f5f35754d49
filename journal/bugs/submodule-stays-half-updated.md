# A failed update leaves a submodule with files of two commits (fixed in part)

Known from the journal, and reproduced with a required filter driver that fails on a new file.

**How it showed.** The files before that one were new, and HEAD and the index were old. Once the driver worked, the same sync completed the update. A sync back to the old commit exited with 3, since it cannot tell the new files from edits. Nothing was lost, and `--force` repaired it.

**Cause.** [The checkout of a submodule](save-lost-in-submodule.md) writes no intent log, so nothing undid or completed it.

**Fix.** After a driver fails on a new file, the same process runs the workspace's own undo, from the intent in memory. That keeps saves, staged changes and files that had the new content beforehand.
A driver that fails during the inspection starts no undo, since nothing was written. The marker of the update stays, so the next sync still compares the files, also if the undo fails or is killed.

**Rejected: a log on disk,** which would also cover a kill. It must be dropped in a forced update and when the directory is created again, and `post-checkout` must run after a completion.
Stock Git in the submodule knows no such log, so a user can repair and edit the files beside a stale one, and a later undo would remove files on that evidence.

**What remains.** A kill leaves the mixed state (`killed-sync-leaves-submodule-half-updated`). So does a driver that fails on the old version too, or in a checkout that Git makes.

**Cost.** The repeated sync writes all files again.

**Tests.** `failed-filter-leaves-submodule-half-updated` and `test_a_failed_filter_driver_undoes_the_checkout_of_a_submodule`; both fail without the fix.
`test_a_sync_completes_the_killed_checkout_of_a_submodule` used a failing driver to get the mixed state. Its driver now kills the sync, and its later checks are the same.
`test_an_aborted_checkout_counts_as_interrupted` relied on that state too. Its driver now also fails in the undo, and its assertions are the same.
