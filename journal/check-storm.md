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
It now fetches the blobs of those files. The first fix covered only files whose stat data is trusted, and failed 6 of 8 parallel runs of its test, in which the file had the time of the index. `test_verify_accepts_files_whose_conversion_is_irreversible`.

### A forced sync failed for good on an unreadable large file

A job ran `chmod 0` on a file of 8 MiB or more that the next commit changes. The download opened it as a source of chunks, and exited with 9. An unreadable file is now no source.
`test_forced_sync_replaces_a_large_file_that_cannot_be_read`.

The same kind came up for a file that stays, and whose permissions a forced sync leaves alone: a `lockable` one, or one with another hard link. A file that the comparison cannot read is now replaced.
`test_forced_sync_replaces_unreadable_files_whose_permissions_it_keeps`.

And for a read-only or closed directory of a job in which the new commit has a file, since only the directories of the old index were reset. Those of new paths now are too, and so is a closed directory
outside the profile that the plan must enter. `test_forced_sync_enters_the_directories_that_a_job_has_closed`. None of the three can show while agents run as root.

### A paused sync overwrote the saves to 195 files

Without a second copy, the pass opens up to 384 uncached files ahead, each under a lease, and checked their stat data only then. The kernel ends a lease 45 s after another process has begun to wait for it.
With the sync stopped and a save to each of 600 files, 195 saves waited that long, succeeded, and were then overwritten, with exit code 0. The edited line was one that the commit replaces, so the delta's result had the right hash.
A default workspace lost 2, the files that its threads were about to write.

A prefetched file is now examined again at its use, for one `fstat` of each uncached file. What remains is one file for each thread, between that call and its write, which no check can close: the manual lists it.
A hard link needs no 45 s, so `test_prefetched_files_are_examined_again_before_they_are_overwritten` uses those: 203 links changed before the fix.

### A forced sync kept a file of a former filter driver

An unforced sync or `git checkout` changed which driver a path has, and left its file, as Git does. The next forced sync must rewrite that file, and two shortcuts hid it. Without a stored blob, a file above 1 KiB was never taken for
an unfiltered one, also by `weir verify --clean`. And a file with its blob's size was taken for unconverted, which a driver such as `tr` disproves.

The size limit now holds only for files that the exact stamp covers. The stamp also has the checksum of the attributes alone, and if that differs every file is read once.
Dropping the second shortcut altogether would hash each directory that an unforced sync has touched. `test_forced_sync_applies_the_driver_that_an_unforced_one_has_changed`.
