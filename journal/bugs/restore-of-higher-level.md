# A backup of a higher format level was restored during an upgrade

Found by a model that had not written the code, testing clusters that mix releases.

**How it showed.** A voter of 0.5.0 restored a backup of level 5 into a cluster that a voter of 0.4.0 held at level 4. The same request to the old voter was refused.
Only read: the state then has tables that one release expires and the other does not know, so the voters' states differ.

**Cause.** The backup's level was compared with the program's, and not with the cluster's. The check was older than level 5.

**Fix.** The restore requires the backup's level of the cluster. The repository stays empty, and the command succeeds when it is repeated after the upgrade. Dropping the newer tables would lose records without a word.

**Other places.** A backup is the only state that enters from another cluster. `member add` already compares levels.

**Cost.** The refusal comes after the segments have been sent.

**Test:** `test_a_backup_of_a_higher_level_is_restored_only_after_the_upgrade`.
