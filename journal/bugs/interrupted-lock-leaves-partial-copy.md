# An interrupted `weir lock` leaves a partial copy in the working tree

**Found by** a model that had not written the code, testing the fixes of pushes and locks. After SIGTERM, Git listed an untracked `tmp_weir_*` file that no command removed.

**Cause.** The [copy of another user's file](lock-fails-on-file-of-other-user.md) was written under a random name beside it.

**Fix.** The copy is an `O_TMPFILE` file, which gets a name only when it is complete and synced. That name depends on the file's, so the next copy removes one that a kill before the rename has left.
On a file system without `O_TMPFILE` the copy has a name, and the next copy in that directory removes those of dead processes. That path has no test.

**Rejected.** A fixed name for the partial copy: one of two parallel commands could rename the other's unfinished file. Staging in the Git directory: it may be on another file system, or give another group.

**Test:** `interrupted-lock-leaves-partial-copy.sh`. It first waited for the temporary name, which would now never send the signal during the copy. It waits for the open descriptor instead.
