# A forced sync does not flush the correct files that Git wrote

Known from the journal. After `git checkout`, a forced sync to the same commit exited with 0 and synced no file.

**Cause.** Only the files of the plan were flushed.

**Fix.** The stamp of exact files already tells which index entries are as the last forced or first checkout left them. A forced checkout now also flushes the kept files that the stamp does not cover, or whose stat data is stale, before it writes the new stamp.
It uses the same flusher, so it does not wait for other programs' data. A submodule's update flushes the whole file system already.

**Cost.** The stamp is by directory, so neighbours are synced too, as are the files of an unforced sync in between, and all files in a new copy of a workspace. An agent that only runs forced syncs pays nothing.

**Test.** `test_a_forced_sync_flushes_only_the_files_that_git_wrote`.
