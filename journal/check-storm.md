# A check of the storm's path

An independent check of bundles, transfer between hosts, the host store, the single pass and `weir clone --agent`, by a model that wrote none of them.

## The promises

| Promise | Result |
|---|---|
| A sync that exits with 0 has the commit's files, whatever a job, a kill, a full disk or a power loss has left | Broken in three ways, all fixed |
| `--force` ends at the server's commit whatever the last job left | Broken in three ways by permissions, all fixed |
| An unforced sync loses no save | Broken under a pause of 45 s, fixed but for one file on each thread |
| `weir verify` exits with 8 only for damage | Broken, fixed |
| No file changes before every byte has arrived | Held: in two runs with altered bases, no request was sent while an intent log of the same process existed |
| A file that is mapped or has another hard link keeps its content | Held, but for a link that is made during the pass |
| A damaged piece, a dead host or builder, a collection, an expiry and a full queue cost only time | Held |
| A sync of a branch ends at the last acknowledged push or a later one | Held |
| Stock Git commits, stashes and pushes in an agent's workspace | Held. `git gc` can fail after a kill, which is open |
| Clients and nodes of 0.5.0 work during a rolling upgrade that ends with a site | Held |
| Only readers of the repository get its pieces | No leak found by reading the routes, the signatures and the cache keys. Only the existing tests ran |

## Method

A checker outside the project ran 2 to 10 agents against three voters and an edge, with TLS and tokens, for 70 to 180 s at a time, at load averages near 200 on 32 cores. Each host had its own file system image, daemon and host store.
A generator pushed edits, moves, swaps, copies, reverts, changes of type, attributes and profiles, merges and gaps of up to 120 commits, on about 1,500 files of up to 20 MiB.
After each sync every file was compared with stock Git's checkout of that commit. About 8,000 syncs were checked, beside about 3,000 that a fault had interrupted.

| Where | Faults and variations |
|---|---|
| A job | Altered files with their times restored; truncated, hard-linked, mapped, unreadable and replaced files; closed directories; 20 commands of Git, from `checkout` and `merge` to `gc --prune=now` |
| The sync | A kill, a full disk, a pause or a power loss at a random call, then a sync to the same, an earlier or another commit and profile; with and without `--force`, `--no-flush`, a second copy, following and a mount |
| The disk | ext4, XFS and overlayfs; cached and uncached files; before a power loss, the pages of a random 70% of the files were written back |
| Hosts | Damaged and deleted pieces, deleted stores, killed and paused daemons; `weir.peerNetwork` and a declared site |
| Nodes | Kills, pauses, damaged pieces, collections, a retention of 2 s, one running bulk request, SHA-256, the upgrade |

The last three runs had the direct I/O, the prefetch of chunks and the probe of a slow first host (9a8a7052), and found nothing.
Single runs covered submodules, 262 large files under a limit of 1,024 descriptors, a repository that was erased and created again between syncs, and 200 syncs and clones whose host had a flipped bit or a cut in every piece.
The tests of checkouts, saves, crashes, filters, profiles, submodules and local work also ran with `--agent` added to their clones. Of 331, 13 failed, by their expectation of a stored blob or a full index, or by a known defect of Git's sparse index.

Random faults did not find the first bug below, which needs a second fault. Reading did, and it also found the paused sync. Most of the other finds came from running the agents without root, and from mixing forced and unforced syncs.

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
outside the profile that the plan must enter. `test_forced_sync_enters_the_directories_that_a_job_has_closed`. The first fix missed a closed parent of the profile after the loss of the index. None of this can show while agents run as root, and the checker found the last two kinds in 0.5.0 too.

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

### A forced sync kept what a job wrote just before a power loss

The same state as in the first find, but written by the job, so no intent log shows it. The checker hit it on XFS, with an overwrite and a truncation, and `fdatasync` gives it at will on ext4.
Nothing in the workspace tells an unclean shutdown from a clean one, so a forced sync now hashes every file unless the exact stamp has this boot's id. A submodule has its own stamp.
The stamp needs no flush: an absent or torn one counts as another boot's. `forced-sync-misses-overwrite-before-power-loss`.

| A forced sync of one file, three cores at a load average near 200 | CPU-seconds | Seconds |
|---|---|---|
| 40,000 files of 240 MB, another boot's stamp and a cold cache | 1.79, 1.68, 1.60 | 2.6, 2.7, 2.6 |
| The next sync | 0.23, 0.24, 0.28 | 0.24, 0.20, 0.29 |
| 32 files of 16 MiB, another boot's stamp and a cold cache | 0.43, 0.43, 0.41 | 0.8, 0.8, 0.6 |
| The next sync | 0.04, 0.04, 0.04 | 0.06, 0.26, 0.07 |
| 40,000 files within one boot, before and after the fix: medians of 15 alternating runs | 0.258 and 0.261 | |

A disk that is cut off and mounted again within one boot is still missed: `forced-sync-misses-overwrite-before-remount`. The unique mount id would show that, but it also differs in each new container,
so an agent that runs each job in one would hash its tree for every job.

### A sync aborted without a free descriptor

With 262 large files under a limit of 256 descriptors, the piece scheduler's read of `/proc/loadavg` threw on a worker thread, which ended the process with SIGABRT. That read now gives 0.

### A forced sync blocked on a named pipe

Git opens `.gitattributes`, `.gitignore` and `.gitmodules` without checking their type. A forced sync now removes such a pipe before it starts a Git that would open it: above each file of a filter driver, in the untracked directories of a clean, and in submodules.
Other commands name it. Profiles are read from the commit, and were not affected. A check of every directory in each sync was rejected for its three calls a directory, so a sync with no filter, clean or submodule pays nothing.
For the same reason `weir status` and the editing commands search below the root only once their `git status` has run for 3 s. They open each pipe for writing, which succeeds only if Git waits for it, and lets Git end. `test_special_control_files.py` also showed that a clean left the empty directories that an untracked `.gitignore` had hidden, which is fixed.

### `git gc` fails after a kill (open)

A kill between the renames of a pack and of its index leaves the pack, and the `git gc` of Git 2.39 then fails. `weir` removes such a pack only after an hour, since it cannot tell it from one that a running Git is installing.
Completing the installation from the staged index would close it for kills, and not for a full disk. `git-gc-fails-after-killed-sync`.

## Leads

| Lead | State |
|---|---|
| A base whose filter or encoding keeps its size, and whose blob is not stored, fails only in the pass, which then needs the network | By reading |
| A host does not check the digest of a piece that it reads from its own daemon's directory, so damage to a record's kind could read as `expired` | By reading; the 200 runs did not hit it |
| The sync after a kill completes the old checkout first, through packs, so a cancelled job costs an agent a second copy of that change | By reading; not timed |
| Btrfs, partitions between hosts, and revocations under load | Not tried |
