# A voter with no free inode stayed ready

Found by a model that had not written the code, testing resource limits. The voter refused pushes and answered 503 to clones, while `/readyz` and the status called it ready.

**Cause.** Every check of the disk read free blocks only.

**Fix.** With fewer than 64 free inodes, `DiskSpace` reports no available space. The voter then forwards pushes and fails `/readyz`, as on a full disk, and the message names the inodes. A file system that reports no inodes at all is exempt.
One that reports exactly none free is believed only if a file cannot be created, since some network file systems may always report that.

**Test:** the case `voter-without-inodes-stays-ready`.
