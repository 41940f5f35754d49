# Pins stopped after a move to another disk (fixed in part)

Known from [the journal](workspace-limits-left-open.md).

**How it showed.** After `mv` to another file system, `weir daemon renew-pins` warned once and renewed nothing. The unfetched files below local work expired, unless the user fetched there.

**Cause.** A workspace's id is the inode number and birth time of its Git directory, and such a move changes both. The search also stayed on the old file system.

**Fix.** A clone, and each run of the timer, write the id into `.git/weir/registered-id`, which a move copies. For a record whose workspace is missing, the timer's command searches the other local file systems once for that id, and adds a record.
`mv` deletes the source after it has copied it, so the search meets no partial copy. The old record stays, since its disk may only be detached.
It accepts only a regular file of the same user. It skips mounts at or below NFS, FUSE and other types on which a lookup can block.

**A fault of the first version.** Every fetch wrote the id. That added a call to the first sync of a copy, and ten crash tests, which record their fault points in a copy, stopped at the wrong call.

**Rejected.** Matching the directory's name: a move may rename it. Renewing the last pins without the workspace: those of deleted workspaces would stay for ever.
Searching in the daemon and in `weir unlock` too: each deleted workspace would delay them.

**What remains** (`pins-stop-after-move-to-unsearched-disk`). Another machine or type of file system, a place beyond the search's bounds, a virtual workspace, one that the timer has never seen and that this release has not cloned, and a machine without the timer.

**Cost.** For each deleted workspace, the timer repeats the nearby search once, and reads up to 50,000 entries on each of up to 32 mounts. Not measured.
A backup copy on another local disk counts as the moved workspace once the original is gone, and keeps its pins until it is deleted.

**Tests.** `kc35-pins-stop-after-move-to-other-disk` and `test_renewal_follows_moves_between_file_systems_but_no_copy`. Both fail without the fix.
