# A restore erases a lock, rule or protection that its target got meanwhile

Found by a model that had not written the code, testing backup and restore.

**How it showed.** A repository was restored under its old name. During the upload, `weir lock` in an existing workspace, or `weir admin ref protect`, was acknowledged.
The restore exited with 0 and erased the record. A second user then locked and changed the same file, or deleted the protected branch.

**Cause.** The last command replaces every record of the target, and required only that it has no segment. The client looked for rules and protections before the upload, and nobody for locks.

**Fix.** `check_no_own_restrictions` refuses a target with a lock, or with a rule or protection that a new repository lacks. From format level 5 on the three restore commands call it,
so the check and the replacement are one step. The voter also calls it before each upload, so a restore fails at its next segment. The message names the record and the remedy,
and the restore can be repeated after that. Entries of level 4 and below keep their effects. There the voter's check leaves a window from the arrival of the state file to its commit.

**Other records of the target.** The default branch is replaced, as it is when it was set before the restore. Pins and edit branches of a repository without objects name nothing. Refs need segments.

**Rejected.** A mark in the state that refuses every write during a restore: an abandoned or damaged restore would leave a repository that refuses pushes, which work today, and
records from before the mark would still need this check. Carrying the locks over: they may conflict with those of the snapshot, their ids may collide, and they were granted with no check of the file's version.

**Cost.** One user's lock stops a long restore, and the repetition uploads every segment again.

**Tests.** `restore-drops-lock-granted-meanwhile`, `restore-drops-protection-added-meanwhile` and `test_restore_refuses_a_lock_of_its_target_until_it_is_released` fail with the programs from before the fix.
`RestorePartsTest.EraseRestrictionsOfTheTargetOnlyBelowLevel5` covers the log command, with rules too.
