# A check of the storm's path

An independent check of bundles, transfer between hosts, the host store, the single pass and `weir clone --agent`, by a model that wrote none of them.

## Finds

### A forced sync reported success with files of another commit

**Trigger.** The power fails while a sync overwrites files in place. ext4 can have written a file's pages and not its inode, so the file has the new bytes under the old size and times.
Completing the checkout repairs that. But it is given up if HEAD has moved, or if a forced sync cannot complete it, which under `--agent` needs the network and the interrupted commit's blobs.
The forced sync then trusted the index's stat data, exited with 0, and every later one did the same.

**Fix.** Before a checkout is given up, the index loses all its stat data, durably, so the next sync or `git status` reads every file once. Hashing only in the sync that gives up was rejected: a kill of that sync would lose the knowledge.
Making the inodes durable before the writes would cost every sync a flush. `test_abandoned_checkout.py` cuts the power of an ext4 image.

### `weir verify` called a fresh agent damaged

A blob with mixed line endings under `eol=crlf`, or with an expanded `$Id$`, cannot be derived from its file. Without a second copy the comparison had nothing else, and exited with 8, for which the manual advises a new clone.
It now fetches the blobs of those files. `test_verify_accepts_files_whose_conversion_is_irreversible`.

### A forced sync failed for good on an unreadable large file

A job ran `chmod 0` on a file of 8 MiB or more that the next commit changes. The download opened it as a source of chunks, and exited with 9. An unreadable file is now no source.
`test_forced_sync_replaces_a_large_file_that_cannot_be_read`.
