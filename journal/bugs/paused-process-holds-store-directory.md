# A paused process blocked every writer of a directory of the host store

Known from the journal, and reproduced by holding the lock of each directory.

**Cause.** A new temporary file is unlocked for a moment. A `flock` on its directory keeps the search for stale files from seeing it then, and both sides waited for that lock without a timeout.

**Fix.** A writer never waits. If the directory is locked, it creates the file under a prefix that no search reads, locks it, and renames it. The search waits half a second, and then leaves the files to a later one. Older releases still agree with both.

**Rejected.** A timeout with an error, which only turns the hang into a failure. `O_TMPFILE`, which some file systems lack.

**Cost.** A kill between the creation and the rename leaves an empty file.

**Not changed.** The other callers of `lock_directory` lock a workspace's own directories. A command there waits for another by design.

**Test.** `test_locked_directories_block_no_clone`.
