# Saves that raced a first checkout, or had no lease to protect them (fixed in part)

Known from the journal ([concurrent-saves.md](../concurrent-saves.md)), by reading. Tests then reproduced the first three rows.

| Window | State |
|---|---|
| A first checkout: a clone into an existing directory, or the first sync of an empty workspace | Fixed. Every first checkout skipped the temporary names to save time. Now only the hidden directory of a clone does, which no other program uses |
| A writable descriptor or mapping where a lease proves nothing: NFS, ZFS and other file systems, another user's file, a mapping on overlayfs | Fixed for the processes that `/proc` shows. The inspection and the removal each read it once, and only if they meet such a file. A writer on another machine, of another user or outside the sync's container is still missed (`writer-outside-container-is-missed`), as is one that opens the file after that reading or under another hard link's name |
| A submodule that Git checks out | [Fixed for a sparse checkout in cone form](save-lost-in-submodule.md#sparse-submodules). Other patterns, `merge` and `rebase` need Git |
| An `open` that resolved its path before the rename | Not reproduced. Four processes opened each file just as the sync reached it, in removals of 8,000 files on ext4 at a load average of 300: none of 5,525 saves was lost. Keeping the displaced files longer would only move the window, since nothing waits for another process's path lookup |
| No `RENAME_NOREPLACE`; an edit of equal size within one clock tick | Not run. They need NFS, or a kernel with coarse file times |

The search of `/proc` compares base names first, so it resolves no path on an unrelated file system, which might hang.

**Cost.** Up to 26 µs for each file of such a first checkout, by the earlier measurement. Two readings of `/proc` for each unforced sync that changes files on a file system other than ext4, XFS and tmpfs. Not measured.

**Tests.** `test_a_save_during_a_first_checkout_is_kept` and `test_a_writer_is_found_on_a_file_system_without_leases`.
