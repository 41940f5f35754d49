# Saves that race a checkout of real files

## Problem
A sync inspects every path, and changes them later. Only the overwrite in place checked its file again. A save between the two was
deleted by a removal, 11 of 40 times in a script, with exit code 0. Reading the other steps found the same kind of fault in each:

| Step | What could happen |
|---|---|
| Replace, as for a mode change | `stat`, then `unlink`: a save between the two calls was deleted. A save that restored the mtime passed the check |
| Create | A save before it failed the sync with `EEXIST`. A save between `open` and `write` was overwritten, and recorded in the index as clean |
| Any removal | A later write through an open descriptor or mapping went to a file with no name |
| Filter driver | The stat data was read after Git had written all files, so a save in between was recorded as clean |

## Options
A probe made 20,000 files of 6 KB in 400 directories, on 8 threads. The load average was near 300, so the figures are CPU milliseconds, of three runs.

| Operation | tmpfs | ext4 on a loop device |
|---|---|---|
| Create under the name | 486, 402, 613 | 1,275, 826, 681 |
| The same, under a write lease | 469, 683, 808 | 1,305, 723, 606 |
| `O_TMPFILE`, then `linkat` | 607, 916, 924 | 1,538, 1,155, 799 |
| **A temporary name, then `RENAME_NOREPLACE`** | 710, 921, 909 | 1,156, 1,005, 746 |
| `unlink` | 229, 205, 199 | 463, 426, 450 |
| **Read lease, rename, check, `unlink`** | 503, 498, 470 | 945, 916, 764 |
| **Read lease alone, to find a writer** | 120, 118, 123 | 144, 144, 122 |

**Creating.** The lease is cheapest, but it is taken after the file has its name, a reader such as an indexer makes it fail, and a large file
would block others for its whole write. `O_TMPFILE` is missing on network file systems. The temporary name costs up to 26 µs a file, and a
kill, a full disk or a damaged pack leaves no wrong bytes under the real name. Forced and first checkouts protect no save, and skip it.

**Removing.** `unlink` cannot be made conditional, and a lease does not stop a rename onto the path. So the entry is renamed first and checked
afterwards, for 15 to 25 µs more. The temporary names are hashes of the file's name, so recovery finds them from the plan and the intent log keeps its format.
Keeping the displaced files until the end would also close the last window, an `open` that has resolved its path and not yet reached the lease.
That was not built: it needs space for both trees, and a rename to another directory, which takes one lock for the whole file system.

**Open descriptors.** A file that is open for writing could be kept with a warning at its step, at no cost. But the sync would then succeed with an old
file that looks like an edit which reverts the commit, every time that an editor holds it. Finding the writer in the inspection costs 6 µs a file, and the sync
refuses with nothing changed. Searching `/proc` was not tried, since it misses other users and containers.

**Overwriting in place** is unchanged. A save by rename during it simply follows it.

**Together** these cost a sync that overwrites 40,000 files on ext4 12% more CPU time: 4.03 s (3.80 to 4.15) against 3.60 s (3.36 to 3.94), the medians of six alternating
runs at a load average of 25. The wall time was 2.4 s for both. A forced sync does none of it.

## A fault that the test found
The test stops a sync before each of its calls, and saves every path. One save was on disk, and `git status` did not list it. It had the size of the new file, and
was made in the same second; the index was written in the next. Git compares whole seconds, and covers this for its own checkouts by reading the files again when it writes the
index. Weir now compares the stat data of each written file once more, in nanoseconds, after the flush. The check of the unchanged racy entries moved there too.

## Saves at random moments
`tests/integration/test_concurrent_saves.py` with `WEIR_SAVE_COUNT` raised, half in place and half by rename. Release 0.2.0 fails it within 100 saves, with real files.

| Files | Saves | Lost |
|---|---|---|
| Real, during 766 syncs and submits | 10,008 | 0 |
| Virtual, also during restarts of the mount, seeds 1 to 5 | 9,057 in nine finished runs, and part of a tenth | 1, which ended the tenth |

That one was a save by rename inside a directory that the sync replaced by a file. The sync reported nothing. Its cause was not found in this measurement.

## Undo
With `weir.keepBlobs=false`, a blob can expire while its file is half written, and nothing is then left to compare the file with. A failed overwrite now
truncates its file, since an empty one is recognised without the blob. A kill gives no such chance. The undo then renames a file whose size fits an
interrupted write to `NAME.weir-kept-N`, and restores the old one. Logging a checksum of each sector first would be exact, and would cost a sync of the log for each file.

## A damaged pack
The host store and a workspace share a pack's inode, so damage in the cache is damage in `.git`, where reads are checked only by zlib. Hashing every stored blob before the
first write would double the work of each switch between local commits. The checkout instead repairs on failure: it copies the intact objects of that pack, removes
it, fetches what the plan lacks and repeats the step. Dropping the whole pack would be simpler, and would lose intact objects that may have expired on the server.
