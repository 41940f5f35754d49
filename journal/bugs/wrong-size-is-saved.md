# A mount saved a wrong size for ever

Known from the journal. A node states a wrong size with a valid checksum, or with none. Reads of the file then failed until `weir-virtual/sizes` was deleted by hand.

**Fix, in part.** A read that fails with [an error that a wrong size can cause](refused-read-discards-saved-sizes.md) removes its directory's sizes from that file. The next mount asks again.

**Rejected.** Correcting the size in the running mount. The kernel takes the offset of an append, and the end of a read in progress, from the size that it has cached. An error would become a truncated read or an overwrite.

**Still open.** `stat` shows the stated size until that mount, since only a download can check it. A file that was renamed, or whose mode or time was changed, has its size in the journal, and keeps it until it is replaced.

**Test.** `test_wrong_size_is_fetched_again_by_the_next_mount`.
