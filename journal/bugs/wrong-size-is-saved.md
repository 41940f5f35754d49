# A mount kept a wrong size

Known from the journal. A node states a wrong size with a valid checksum, or with none. Reads of the file then failed until `weir-virtual/sizes` was deleted by hand.

**First fix.** A read that fails with [an error that a wrong size can cause](refused-read-discards-saved-sizes.md) removes its directory's sizes from that file, so the next mount asks again.
The running mount kept the size, and a renamed file had it in the journal for ever.

**Second fix.** The failed read finds the true size: from the verified content if it has that, and otherwise by asking again. If it differs, every name of the file gets a new node with that size, in one journal record.
The old node keeps its size, so its descriptors go on failing. Its attributes are invalidated before the read returns, and a request for them gives `ESTALE`, upon which the kernel looks the path up again.

**Rejected.** Correcting the size of the same node. The kernel takes the offset of an append, and the end of a read in progress, from the size that it has cached. An error would become a truncated read or an overwrite.
Invalidating the directory entry from the read: that takes the parent's lock, which an `unlink` may hold while it waits for the file.

**What stays.** Before the first read, `stat` shows the stated size, since only a download can check it. That read fails. A blob that is stated to be large keeps that size while the node goes on stating it.

**Tests.** `test_failed_read_corrects_a_wrong_size`, `test_wrong_size_is_fetched_again_by_the_next_mount`. `test_wrong_size_without_a_checksum_gives_no_wrong_content` made its three accesses in one mount and expected each to fail. The first now repairs the file, so each has its own mount.
