# An edge read segments that the voters had removed

Found by a model that had not written the code, testing edges. The case of a running response was known from the journal.

**How it showed.** A restarted edge was ready, and answered lazy fetches of old files with 503 until it had caught up. An edge that was paused during a clone cut the
pack. An edge with a full disk kept the voters from freeing space, so pushes stayed refused.

**Cause.** `Repository::open_reader` took "the catalog has these ids" for "the catalog is usable". But an edge has only tails, and voters keep a replaced segment only while the
edge answers their queries, plus a grace period. In the other direction, an edge claimed every segment of a catalog that it could not leave, with no reader.

**Fix.** A repository has a required number of removals, and its catalog is *outdated* below it. The number is raised by the first read barrier after a start, or
after half a grace period without one, and by a failure to apply a catalog. A read takes such a barrier itself when one is overdue.

- While its catalog is outdated, an edge reads through a voter, and `open_reader` catches up. A voter with an object store or with missing segments does the latter too.
- With an outdated catalog and no open reader, a node borrows only what the latest catalog has.
- Without a quorum the old catalog is still used, after one wait of 3 s, so cached objects are served as before. The wait is repeated only when the log has moved.
- A running response whose read fails catches up, if the segment has been replaced, and continues from the replacement. That is the fallback to
  [duplicates](duplicate-copies.md): the same bytes if the merge copied the entry, and otherwise the whole object.

Counting removals, and not the whole catalog version, keeps a large push to another branch from delaying reads of old objects.

**Rejected.** A barrier for each read: a round trip for each lazy fetch. A longer grace period: any period can be exceeded, and it keeps disks full. A background task that renews a
lease: an idle edge needs none.

**Other places.** `serve_chunks` now uses `open_reader`. `open_planned_segment` names segments that a plan has leased, and history is in the tails, so it is unchanged.

**Cost.** One barrier every 5 minutes for each repository that is read. A response that continues from a replacement fetches entry by entry, and sends deltas whole.

**Not covered.** A voter whose disk is full waits only 2 s for a silent edge. New requests on that edge are then not forwarded, but take the path of a running response. If
the objects of a running response expire meanwhile, it still fails.

**Tests.** `test_outdated_catalog.py`, and the cases `paused-edge-truncates-running-clone` and `full-edge-stops-voters-from-freeing-space`.
