# The fault `store-hung` failed when its threads started late

**Known from** [the fault runs](../fault-testing.md#three-failures-of-the-suite): the group `store-stalls` failed in 1 of 3 runs on a starved machine.

**Cause.** The harness made the store hang, and then started 800 threads. Each new thread competed for Python's interpreter lock with those that already ran, so the last
started 57 s later. A node refuses new fetches once an outage is 40 s old, as documented, so fewer than the required 768 waited.

**Fix.** The threads start first and wait at a barrier, which opens when the store hangs. The counts, the limits and the checks are unchanged.

**A second cause.** At a load average above 100, 4 of 16 later runs failed with "the fetches did not wait for the store": all 800 had received the right bytes during the hang. No file of any node had the blob.
The first guesses, a lagging voter's whole copy and a descriptor of the evicted file, were wrong. A scrub that had begun before a segment's eviction read the remaining entries from the object store, which left them in the voter's
memory cache. The fault runs scrub every 2 s. In production it would download up to one segment for nothing. `Segment::scrub` now skips entries that were evicted meanwhile; the fault is unchanged.
That the scrub filled the cache in those runs is inferred: the unit test shows the reads, and none of 12 runs after the fix failed in that way.

Two of those 12, and two before the fix, timed out at a load average of 400 or more, where the harness needed minutes to send its 800 requests.

**Tests:** `test_guarantees_hold_under_faults[store-stalls]`, and `SegmentReplica.ScrubSkipsEntriesThatAreEvictedMeanwhile`.
