# A save during the checkout of a submodule is lost

Known from the journal. A test reproduced it with a filter driver that saves a later file: the sync exited with 0, and the save was gone, in a mount too.

**Cause.** `git checkout` checks all files first, and later unlinks whatever it finds at their paths.

**Fix.** An unforced update now writes the files and the index with the workspace's own checkout, which orders each step with saves ([concurrent-saves.md](../concurrent-saves.md)). It then [moves HEAD and runs the hook](submodule-file-replaces-directory.md).
Git still fetches: if a blob is absent, `git diff-tree --shortstat` loads it from any server. That answers the objection in [submodules.md](../submodules.md). There is no intent log, since the marker of the update covers an interruption, and a repeated update restores the temporary names.
`lockable` and `weir.keepBlobs` do not apply, as before.

**A fault of the first version.** A kill left Weir's own `index.lock` in the submodule, which only the unforced path removed. The forced sync then failed. Both remove it now.

**Rejected.** Hard links to the old files, checked afterwards: they miss a save by rename. Removing the old files before Git runs: Git still overwrites a file that appears later.

**What remains.** Git writes the files of a first checkout, of the update modes `merge` and `rebase`, and of a submodule with a sparse checkout, a split index, a reftable or replace refs.

**Cost.** One more read of the index and the configuration for each updated submodule. Not measured.

**Tests.** The two tests of saves in a submodule in `test_workspace_loss_windows.py`.
