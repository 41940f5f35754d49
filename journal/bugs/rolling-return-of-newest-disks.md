# Returning the newest disks one at a time overwrites their logs (open)

Found by a model that had not written the code, testing the core.

All voters refused a rolled-back log for some minutes. The operator then returned the newest disks one voter at a time, as the error seemed to advise. The cluster stayed down until `recover`.

**Cause.** A refusing voter's etcd keeps running. Its term rises, and failed barriers add Raft entries until it passes the others' commit index and takes a snapshot. The last image then ranks as most advanced, and its snapshot replaces the newest logs.

**No fix was tried.** Stopping the member at the refusal is not enough: a voter learns of the rollback only from a running quorum, so each restart raises the term again. It would have to store the refusal with that disk, and report no position.
That changes the rejoin rules, whose safety rests on their simulation. The error and the manual now say to stop all voters first.

Test, expected to fail: `tests/cases/known/rolling-return-of-newest-disks-overwrites-log.sh`.
