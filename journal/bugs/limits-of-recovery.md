# Four limits of recovery that stay

Known from the journal. Each was read again. The cases `old-image-names-deleted-objects` and `undeclared-copy-deletes-objects-of-original` reproduce the first two with a retention of 2 s, and are expected to fail.

| Limit | Why it stays |
|---|---|
| An image that is over a day old names objects that the store has deleted | Garbage collection has removed those blobs, as it must, and every voter has lost its current disk. Blobs that were still live are in later objects, which the restored log does not know and never deletes. [The import of orphans](abandoned-merge-loses-segment.md) could read them, but would have to list and index the bucket. That is not built. Keeping deleted objects longer only moves the bound |
| A copy that runs without `recover` deletes objects while its original has not reached the store for a day | It has the original's state and sees no foreign token, as the original does after a reboot. A copy of a lone voter's files, with its `membership_file`, [no longer starts](lone-voter-starts-alone.md). For the rest, deletion would have to wait for an operator after each reboot of all voters |
| A recovered voter that has a push's log entry but not its segment serves no object of that repository | The refs name objects that it lacks. A former voter's file, merged or not, now repairs that by itself. Rolling back without `--drop-absent-segments` would drop an acknowledged push that a returning voter can still supply, and serving the other objects would call the absent ones unknown, and let a push build on a commit whose closure is incomplete. The case `absent-segment-stops-recovered-repository` shows it |
| With a lost object, `member add` reports an error, and the removal of a dead voter needs `--force` | The new voter is added, and copies every intact entry. A dead voter may have the last intact copy, so its removal is the operator's decision. [A live voter can now be removed](lost-object-stops-removal.md) |
