# Another user's writable lockable file cannot be made read-only (fixed in part)

Known from [the journal](lock-fails-on-file-of-other-user.md). Only the owner may change a file's mode. `weir unlock` exited with 9. Reproducing that showed a worse form: after a commit had made such a file `lockable`, every sync exited with 9, also a forced one, and left the checkout incomplete.

**Fix.** The sync completes, and names the file that stays writable. The mode is only a reminder; the server enforces locks.

**Open.** The file stays writable. `weir unlock` releases the lock, and exits with 9. A read-only copy in its place could lose a write through an open descriptor, and neither a lease nor `/proc` shows the writers of another user's file. That loss would be worse than the mode.

**Tests.** The case `sync-fails-on-lockable-file-of-other-user`. `unlock-fails-on-file-of-other-user` shows what is open.
