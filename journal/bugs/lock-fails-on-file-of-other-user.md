# `weir lock` cannot make another user's lockable file writable

**Found by** a model that had not written the code, testing the clients. In a working tree that a group shares, it exited with 9, and its advice to lock again could not help.

**Cause.** Only the owner may change a file's mode.

**Fix.** On EPERM the file is replaced with a writable copy, which is synced before the rename. The original is read-only, so nobody is expected to write it in place, and the copy is dropped if the entry has changed meanwhile.

**Not changed.** [Making another user's writable file read-only](writable-lockable-file-of-other-user.md) still fails with 9: a copy could miss a write through an open descriptor. Whoever locks a file now owns it, so the usual unlock does not meet that.

**Test:** `lock-fails-on-file-of-other-user.sh`.
