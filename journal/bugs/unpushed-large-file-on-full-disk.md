# On a full disk, a mount could not read a large file that was never pushed

Known from the docs, and reproduced on a small tmpfs.

**Cause.** A stored large blob is extracted to a temporary file. Without space for that, the mount asked the cluster, which lacks the blob.

**Fix.** If that fails too, it streams the stored blob, verifies its hash, and keeps a window of 64 MiB in memory.

**Cost.** Only then: a pass over the whole blob for each window.

**Test.** `test_unpushed_large_file_is_read_on_a_full_disk`.
