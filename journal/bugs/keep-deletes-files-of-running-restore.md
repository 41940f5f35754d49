# `--keep` deleted the files of a running restore

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** The oldest snapshot was being restored when the scheduled backup ran. The restore called it damaged, and could not be repeated.

**Cause.** Only writers took the directory's lock. `verify` and `list` could report false damage in the same way.

**Fix.** Readers hold a shared `flock` on `snapshots/`, and pruning runs only if it gets the exclusive one at once. The backup itself goes on.

**Rejected.** Sharing `backup.lock`: a restore of hours would stop all backups, and a read-only copy may lack that file.

**Limit.** On NFS a directory's lock is local to one machine. **Cost.** Pruning waits for the next run. **Test:** `test_pruning_removes_nothing_during_a_restore`.
