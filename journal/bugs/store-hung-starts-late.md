# The fault `store-hung` failed when its threads started late

**Known from** [the fault runs](../fault-testing.md#three-failures-of-the-suite): the group `store-stalls` failed in 1 of 3 runs on a starved machine.

**Cause.** The harness made the store hang, and then started 800 threads. Each new thread competed for Python's interpreter lock with those that already ran, so the last
started 57 s later. A node refuses new fetches once an outage is 40 s old, as documented, so fewer than the required 768 waited.

**Fix.** The threads start first and wait at a barrier, which opens when the store hangs. The counts, the limits and the checks are unchanged.

**Test:** `test_guarantees_hold_under_faults[store-stalls]`.
