# An optional process driver that is not installed fails the sync

Found by a model that had not written the code, testing the fixes of syncs and submodules. A regression of [save-lost-during-filter-driver.md](save-lost-during-filter-driver.md): the sync and its undo failed, and filtered files stayed deleted.

**Cause.** Git executes a command of one word directly, and tolerates the failure of that. The prefix that changes the directory made it start a shell, whose exit is a fatal failure of the handshake.

**Fix.** Such a command gets no prefix if its program or the interpreter of its first line is absent or not executable.

**Rejected.** Starting the driver as a probe: that would also run drivers which no file uses.

**What remains.** Other causes of a failed execve(2), such as an absent ELF loader, still fail the sync. Git's messages about other drivers show the prefix.

**Tests.** `absent-optional-process-filter-fails-sync.sh`, and `test_an_optional_process_driver_that_cannot_start_is_skipped`.
