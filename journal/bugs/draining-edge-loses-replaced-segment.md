# Voters removed the segments that a draining edge still read

**Found by** a model that had not written the code, testing rolling restarts under load. One `history-slice` request kept an edge draining for 52 s, and at its end all voters answered "segment ... is not whole on this node".
The finder guessed the cause. What that request did in its first 46 s is still unknown.

**How it showed.** An edge got SIGTERM while it sent a pack. The branch was deleted, and its objects expired. The pack ended after 5.5 of 55 MB. Without SIGTERM it was whole.

**Cause.** Before a voter removes a replaced segment, it asks each member whether it still reads it. A draining node accepts no connection, so it counted as dead after the grace period: 10 minutes, or a tenth of the retention period.
A drain lasts for as long as its responses advance.

**Fix.** A draining node that has requests in progress sends `POST /peer/v1/draining` to each voter twice a second. The grace period counts from the last such notice. As for a reader that answers, the wait ends after a day,
and a voter whose disk is full ignores the notices. A notice only delays removals. An older voter answers 404 and behaves as before.

**Failed attempts.** Two scripts whose pack had only live objects passed without the fix. The voter had removed the segment in the second. The script that fails needs objects that expire, and a pack that exceeds the edge's cache.

**Rejected.** Accepting peers' connections during a drain: load balancers and clients rely on the refusal. Taking any request of a member for a sign of life: an edge that the voters can never reach would stop all removals.

**Cost.** Voters remove no replaced segment while a node drains. A voter that joins during the drain gets no notice.

**Test.** `draining-edge-loses-replaced-segment.sh`, which fails on 11c93507.

**A mistake in the fix.** The route first accepted any name from an edge's key, so an edge could make the voters keep segments in the name of another node. `test_key_of_an_edge_changes_nothing` showed it.
An edge now reports only its own drain, which gives it nothing that its answers to `borrowed-segments` do not.
