# After a recovery, acknowledged bytes were only in files that no command read

Known from the journal, and reproduced by a model that had not written the code.

A voter had a push's log entry but not its segment, and stopped. The others merged that segment and deleted it. When the first voter was recovered, its catalog named a segment that no
voter had, while a former voter held the bytes in the merge's output, which no catalog named. The repository could not be cloned.

## Fix

A voter of a recovered cluster that keeps failing to get a segment indexes its files outside the catalog, copies the needed objects from them by id, and replaces the lost segment by the copies.
The safety argument is at the top of `src/server/maintenance/orphan_importer.h`.

| The lost segment's table is | Needed objects | Command |
|---|---|---|
| Readable | Its live entries | `commit_compaction` |
| Nowhere | Whatever a root, or any object of another segment, reaches and the other segments lack | `replace_lost_segments`, at level 4 |

The second drops the segment's unreachable objects, so it is a sweep. It is one command, since the leader aborts another voter's open sweep at once, and it takes effect only if the roots
and the catalog are those that the voter has walked. The reverse case, a catalog with a merge's output and a disk with its sources, takes the same path.

## Rejected

| Option | Why not |
|---|---|
| Keep a merge's sources until every voter has applied it | A dead voter would stop all freeing of space, and an old image still names deleted files |
| Add the orphans to the catalog whole | They have objects of the lost entries, whose references may be absent, or were deleted by garbage collection |
| Rebuild the segment byte for byte | A merge encodes deltas anew, and the table may be lost too |

## What remains

- One voter must have every needed object in whole files. Outputs that are only in the object store are not searched.
- If the abandoned history's garbage collection deleted a needed object, nothing is replaced. The log names that object.
- A voter without free space still deletes its orphans.
- A lost segment of chunks with no table does not stop pushes, and each push makes the attempt in progress fail. Attempts back off to one an hour, and begin again at a restart.

## Cost

Without a table, an attempt reads every commit, tree and manifest of the repository, with a second index in memory. It runs only while a segment is unavailable and there are orphans.

Tests: `merged-copy-is-unreadable-after-recovery`, and in `test_recovery.py` `test_the_output_of_an_abandoned_merge_replaces_a_lost_segment` and `test_files_outside_the_catalog_*`. The earlier test
that a voter keeps such files now damages them first, since intact ones are imported.
