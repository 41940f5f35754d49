# Images from before a recovery passed the position file

Found by a model that had not written the code, testing the server's fixes.

**How it showed.** A cluster was recovered, and took a push. Its data disks were then restored from images that preceded the recovery. It served the old ref, and logged nothing.

**Cause.** The [position file](undeclared-rollback-of-majority.md) was ignored and overwritten if its history differed from the state's, even if it was the later one.

**Fix.** The record now has the first history id and the recovery number. A voter whose record is of a later history of the same cluster keeps it, gives no head to others, and does not count its own.
Once a majority without it has answered, or all others in a cluster of two, it drops the record. A lone voter refuses. `recover` deletes the file, so a wrong clock cannot make it refuse the new history.

**Rejected.** Refusing on any later record: a voter that was recovered by mistake could then never rejoin its cluster. Comparing only recovery numbers: a new cluster with the same configuration directory would not start.

**What remains.** A recovery that was a clone has a new first history id, so images of its original pass.

**Test:** the case `image-from-before-recovery-passes-position-file`.
`test_a_voter_rejoins_after_an_abandoned_recovery` checks that the record is dropped. `test_an_image_of_an_earlier_recovery_stops_no_other_voter` failed with the fix: its restore of a machine's blocks
kept the later position file, so the voter refused instead of starting alone. It now deletes that file, and its checks are unchanged.
