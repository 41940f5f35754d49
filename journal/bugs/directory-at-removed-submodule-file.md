# A forced sync fails on a directory at the path of a submodule's removed file

Found by a model that had not written the code, testing the fixes of syncs and submodules. The sync exited with 9, and a second one succeeded. 0.3.0 has the fault too.

**Cause.** Git warns that it cannot unlink the path, and every such warning counted as a failed write.

**Fix.** The warning does not count if its reason is "Is a directory": the file is gone, and the directory is untracked. `--clean` removes it afterwards.

**Tests.** `forced-sync-fails-on-directory-at-removed-submodule-file.sh`, and `test_a_forced_sync_without_clean_keeps_a_directory_at_a_removed_file`.
