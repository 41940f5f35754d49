# A spooled push needed twice its size on disk

**Found by** a model that had not written the code, testing the second round of fixes. [The spool](push-waits-for-barrier-without-keepalive.md) caused it, and no release had it.

**Cause.** The spool could take all usable space, and was freed only after its last byte, so the ingest found the disk full.

**Fix.** It takes at most half, and a hole is punched behind the reader.

**Cost.** On a nearly full disk, the rest of a waiting push is not read, and gets no keepalive. **Test:** the case `spooled-push-needs-twice-its-disk-space`.
