# A late mount of the data volumes destroyed the stored state

A model that had not written the code, testing the core, suspected that voters stay stuck after a late mount. The loss was found while reproducing that.

**How it showed.** All three voters booted without their data volumes, and [refused to found a cluster](empty-disks-erase-position-files.md). The volumes were then mounted, as the error advises. The voters started etcd, but never became ready if its log had been trimmed.
The operator restarted them. Each then moved its `state/` to `state.damaged`, and the cluster had no refs and no repositories. Only a backup could restore them.

**Cause.** A node reads its state once, and had opened an empty RocksDB database below the mount point. At its close, RocksDB lists its directory by path and deletes the table files that it does not know. The path now led to the volume's database.
The first attempt showed only the stall, since a state that was never reopened has no table file.

**Fix.**

- RocksDB gets the path `/proc/self/fd/N` of the open directory, so it touches no other, whenever and however the data directory is replaced. Without `/proc`, as only an edge can run, it gets the plain path.
- A node whose state was empty starts again within its process when the path of its `lock` names another file. It checks every 200 ms, and uses the emptiness of the previous check, since it may have replayed the volume's log by then.
  Otherwise it would save its state below the mount point, and trim a log that the volume's state still needs.

**Rejected.** Only the second part: a stop right after the mount precedes the check, and the restart itself closes the database. Starting again after any replacement: a restore that is copied under a running node would be opened half complete.

**Other places.** The chunk index is a RocksDB database too, but a node with an empty state opens none, and it can be rebuilt.

**What remains.** A single voter that boots without its volume beside a quorum joins with an empty disk, and needs a restart after the mount. RocksDB's part of an error message names the descriptor's path.

**Test.** `test_voters_use_data_that_appears_after_their_start`. Both variants fail without the fix.

## Open: a copy into the directory of a waiting voter

Found by a model that had not written the code, testing that fix. The error said "or restore it", and not to stop the voter first. If the operator copies the data under all waiting voters and restarts them, each moves `state/` to `state.damaged`, and no ref can be read. The source of the copy is unharmed.

The descriptor still names the same `state/`, so RocksDB deletes the copied table files at its close. The error and the manual now say to stop the voter first. The loss stays: avoiding it means opening no database while a voter waits, which changes the start of every node.

**Test.** The case `restore-under-waiting-voters-destroys-state` is expected to fail. Its control, which stops the voters first, passes.
