# A failed forced sync leaves a filtered file absent

**Found by** a model that had not written the code, testing the second round of fixes.

**How it showed.** The filter driver failed during `sync --force`. A submodule's Git LFS pointers were then gone, which was new, since 0.3.0 did not rewrite pointers. So was a filtered file that had a staged change, as in 0.3.0.
No committed or unforced work was lost, but `git commit -a` would have committed the deletion.

**Cause.** The files are removed before the driver runs. Nothing restored them in a submodule, and `write_unchanged_files_as_stored` compared with the index and not with the old HEAD.

**Fix.** The file writer also writes each failed file that the old commit has in the same version, which are exactly those that the undo does not plan. After any failed forced checkout of a submodule,
`git checkout-index --all` runs with every driver turned off. It writes only absent files. That also covers the files that Git itself unlinks before it runs the driver, as in the second attempt, which rewrites every file.

**Rejected.** Writing every failed file as stored: with an end-of-line conversion, the undo could take one for an edit and keep it.

**Tests.** The cases `failed-forced-sync-deletes-lfs-pointers-in-submodule` and `undone-forced-sync-deletes-staged-filtered-file`, and the staged rename in `test_workspace_loss_windows.py`.
