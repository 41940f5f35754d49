# A failed forced sync leaves a filtered file absent (open)

**Found by** a model that had not written the code, testing the second round of fixes.

**How it shows.** The filter driver fails during `sync --force`. A submodule's Git LFS pointers are then gone, which is new, since 0.3.0 did not rewrite pointers. So is a filtered file that had a staged change, as in 0.3.0.
No committed or unforced work is lost, but `git commit -a` would commit the deletion.

**Cause.** The files are removed before the driver runs. `rewrite_inexact_files` restores nothing in a submodule, and `write_unchanged_files_as_stored` compares with the index and not with the old HEAD.

**Not fixed.** No fix has been tried. Both should write the stored version after a failure.

**Tests:** the cases `failed-forced-sync-deletes-lfs-pointers-in-submodule` and `undone-forced-sync-deletes-staged-filtered-file`, expected to fail.
