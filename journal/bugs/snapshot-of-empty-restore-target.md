# The snapshot of an empty restore target replaces the one with data

Found by a model that had not written the code, testing backup and restore.

**How it showed.** A scheduled backup ran during a restore, which was interrupted and repeated. The repetition took the newest snapshot, printed "Restored", and left no ref.
The tester also read that `--keep 1` would then remove the last snapshot with data. A test confirmed that.

**Cause.** Both the default of `restore` and `--keep` took an empty repository for the successor of the one with the same name.

**Fix.** Without `--snapshot`, `restore` looks for an older snapshot with segments for each empty repository. It fails and names both snapshots if every selected repository is empty. Otherwise it warns,
since a repository that was emptied on purpose must not stop the restore of the others. `--keep` spares the newest snapshot with segments of each repository that is empty in the new one,
and older ones if that one has damaged files.

**Rejected.** Choosing the older snapshot silently: it would bring back data that was deleted on purpose. Sparing the snapshots of an absent repository: those of every deleted repository would stay for good.
So while a repository is deleted and its restore has not begun, its snapshots age as usual.

**Cost.** A repository that is created again and stays empty keeps one snapshot, until its `snapshots/N.json` is deleted.

**Tests.** `repeated-restore-takes-empty-snapshot`, `test_restore_names_the_snapshot_with_data_of_an_empty_repository` and `test_pruning_keeps_the_last_snapshot_with_data_of_an_empty_repository`.
They fail with the programs from before the fix.
