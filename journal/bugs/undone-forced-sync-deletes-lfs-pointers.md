# An undone forced sync deletes Git LFS pointers

Found by a model that had not written the code, testing the fixes of syncs and mounts. With the LFS store unavailable, `weir sync --force` said that it was undone, but every pointer was gone. The next sync took that for the user's deletions.

**Cause.** The fix in [forced-sync-keeps-lfs-pointers.md](forced-sync-keeps-lfs-pointers.md) made a forced sync remove pointers before the driver runs. The undo plans from the target to the old HEAD, so it has no change for a file that is equal in both.

**Fix.** When the driver fails, the file writer writes each filtered file whose version stays as stored, and flushes it before the checkout is marked as abandoned. After a kill before that mark, recovery finds the files absent and takes the same path. An edited or deleted file that the forced sync discards also ends as stored, and the next forced sync runs its driver.

**Rejected.** Running the driver before the removal: Git writes at the final path. Planning these files in the undo: it would run the driver that has just failed.

**Other places.** Submodules and files with a staged change were [fixed later](failed-forced-sync-leaves-filtered-file-absent.md).

**Cost.** One flush of the file system after a failed driver.

**Test.** `tests/cases/client/undone-forced-sync-deletes-lfs-pointers.sh`.
