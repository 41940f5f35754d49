# A forced sync fails on an edited assume-unchanged file of a submodule

**Found by** a model that had not written the code, testing the clients. It exited with 9, "Entry not uptodate", after HEAD had moved. Where the new commit left the file alone, the bit stayed and hid the next job's edits from Git.

**Cause.** `git checkout --force` refuses to change such an entry. The reset handled only skip-worktree, and nothing in a sparse submodule.

**Fix.** The reset first clears every such bit with one `git update-index`. If that fails, it builds the index again. The top-level workspace already cleared them.

**Rejected.** Building the index again whenever a bit is set: under `core.ignoreStat` every forced sync would write every file.

**Cost.** One more reading of each submodule's index, and one Git process if a bit is set.

**Tests:** `forced-sync-fails-on-assume-unchanged-submodule-file.sh`, `test_a_forced_sync_clears_assume_unchanged_bits`.
