# `--keep` removed the last copy of a lost object while its repository was replaced

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** A blob was lost, and `--keep` rightly kept the old, complete snapshot. The operator deleted the repository, as a restore under its name demands.
The scheduled backup ran before the restore had ended, and removed that snapshot.

**Cause.** Pruning protected only the repositories that the new snapshot had as incomplete. An absent repository protected nothing, and an empty one counted as complete.

**Fix.** What a repository lacks is taken from the newest snapshot in which it has segments, of any age. If that one is incomplete it is kept too, so that the
next run reaches the same decision.

**Rejected.** Looking only at the snapshots that `--keep` keeps by age: the protection would end after N more runs, and at once with `--keep 1`. Keeping the last snapshot of every deleted
repository: an erased secret would stay in the backup for ever.

**Cost.** The snapshots of a damaged repository that is deleted for good stay until the operator removes them.

**Test:** `test_pruning_keeps_the_last_complete_snapshot_while_its_repository_is_replaced`.
