# Pins stopped after a move to another disk (fixed in part)

Known from [the journal](workspace-limits-left-open.md).

**How it showed.** After `mv` to another file system, `weir daemon renew-pins` warned once and renewed nothing. The unfetched files below local work expired, unless the user fetched there.

**Cause.** A workspace's id is the inode number and birth time of its Git directory, and such a move changes both. The search also stayed on the old file system.

**Fix.** A clone, and each run of the timer, write the id into `.git/weir/registered-id`, which a move copies. For a record whose workspace is missing, the timer's command searches the other local file systems once for that id, and adds a record.
`mv` deletes the source after it has copied it, so the search meets no partial copy. The old record stays, since its disk may only be detached.
It accepts only a regular file of the same user. It skips mounts at or below NFS, FUSE and other types on which a lookup can block.

**A fault of the first version.** Every fetch wrote the id. That added a call to the first sync of a copy, and ten crash tests, which record their fault points in a copy, stopped at the wrong call.

**Two regressions of the fix,** found by a model that had not written the code. The search stopped at the first match and suppressed the warning, so a backup hid the moved workspace (`backup-copy-hides-moved-workspace-from-pins`).
It now registers every match. It also warns once, as before the fix, since the only match may be a backup of a workspace that went to a network disk; the test of moves now expects that warning.
And each deleted workspace had its own search, so 40 of them delayed the first renewal by 51 s. The records of one file system now share a search (`test_renewal_registers_every_copy_of_each_missing_workspace`).

**Rejected.** Matching the directory's name: a move may rename it. Renewing the last pins without the workspace: those of deleted workspaces would stay for ever.
Searching in the daemon and in `weir unlock` too: each deleted workspace would delay them.

**What remains** (`pins-stop-after-move-to-unsearched-disk`). Another machine or type of file system, a place beyond the search's bounds, a virtual workspace, one that the timer has never seen and that this release has not cloned, and a machine without the timer.

**Cost.** For each deleted workspace, the timer repeats the nearby search once. For each file system with such workspaces, it reads up to 50,000 entries on each of up to 32 mounts.
With 40 deleted workspaces and 50,000 directories on another file system, the first renewal took 1.3 s. Where their own file system was large too, the nearby searches made it 33 s, against 12 s before the fix; the next renewal took 0.05 s.
A backup copy on another local disk counts as the moved workspace once the original is gone, and keeps its pins until it is deleted.

**Tests.** `pins-stop-after-move-to-other-disk` and `test_renewal_follows_moves_between_file_systems_but_no_copy`. Both fail without the fix.

`registered-id` was first written with the umask, so a group could not write it in a shared repository; `test_a_shared_repository_stays_writable_for_the_group` showed that. It now takes the read and write bits of its directory.

Another model, testing the registration of every copy, found two more faults. A backup without `.git/objects` was registered, and each later renewal exited with 6; only a copy that Git opens is now registered (`incomplete-backup-fails-renew-pins`).
Rewriting the id of a `cp -al` snapshot also changed the workspace's file, so the search skipped the workspace; the file is now unlinked first (`hard-linked-snapshot-hides-moved-workspace`).
