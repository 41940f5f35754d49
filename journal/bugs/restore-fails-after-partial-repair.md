# `restore --allow-damage` failed after one of two lost objects was repaired

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** The snapshot had the repaired blob twice: damaged in the old segment, and intact in the new. The restore failed with "it has no synced copy of segment".

**Cause.** A voter compares each new segment with the pending ones, to detect two contents under one id. That comparison read the damaged copy, and threw. The comparison with committed
objects already skipped unreadable entries.

**A failed attempt.** I first skipped unreadable entries in that comparison too. The case still failed: the read that finds the damage also marks the segment as
damaged, and a voter issues no receipt for such a segment.

**Fix.** The voter that serves a restore does not compare its segments. They come from one catalog, where they were compared, and the restore commits only into an empty repository.
Damaged files are accepted only by a cluster of one voter, so that voter is the only one that matters.

**Cost.** None. **Test:** `tests/cases/operator/restore-with-damage-fails-after-partial-repair.sh`.
