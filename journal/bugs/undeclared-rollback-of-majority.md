# Refs went backwards after a majority was restored from disk images

Known from the journal. If the disks of all voters are restored without `recover`, the log goes back under the same history id, and the cluster serves the old refs.

**Cause.** Everything that knew a later position was on those disks, or in the continuity marker, which a reboot deletes. One voter that is not restored was already enough: the others wait for it, and take its log.

**Fix.** Each voter writes its history id and its published position to a file beside its `membership_file`, which is on another disk, once a second while the log advances and at a clean stop. A published entry is committed,
so no head that a majority reads later can be before it. If one is, every barrier of that process fails, with an error that names `recover`. A write needs a barrier first, so the log does not grow past the record.
A recovery begins another history, to which the record does not apply. The newest disks also end the refusal. A damaged or unwritable file is logged, and stops nothing.

| Alternative | Why not |
|---|---|
| Write the file before each acknowledgement | A sync on a second disk for each entry, and a hung system disk would stop pushes |
| Let clients send the latest position that they saw | Stock Git sends none, and one false position would stop the cluster |
| Let an edge that is ahead stop the voters | An edge's key would gain the right to stop the cluster |

**What remains.** Nothing shows a restore of whole machines, since the file goes back too, or an image from the last second before a crash. [One voter's record](lagging-voter-serves-rolled-back-log.md) is enough, but voters that have lost their `state/` as well may serve the old log.
The case `restored-machines-serve-old-refs` shows the first, and is expected to fail. No fix inside the voters exists, since every byte that they can read is what they would read after a reboot at the time of the images.

**Cost.** An undeclared rollback used to start, and now needs the runbook's `recover`. A busy voter syncs one small file a second.

**Test:** `test_undeclared_rollback.py`. The tests of what edges and the object store do after an undetected rollback now delete the file.
