# A late response cleared a later failure of the object store

Found by CI: `test_archived_objects_are_reported_until_they_are_restored` failed once, among many runs that passed.

**How it showed.** The status named an archived object, and `weir_object_store_unreadable_objects` was 1. In the next request for the metrics,
`weir_object_store_problem` was 0, although the object was still archived. So an alert could clear by itself, until a later read of that object failed.

**Cause.** `StoreHealth` applied results in the order in which the responses arrived. The scrubber starts to read a new object in the same second in which the evictor
removes the local copy. If the store answered that read before the object became unreadable, and the voter handled the answer after a fetch had failed, the
old success erased the new failure. The logs of the failed run fit this: they have no "was not scrubbed" line, so no read by the scrubber had failed. They do not prove it.

The probe had the same mistake. One that the store answered just before an outage ended that outage, logged "available again" and closed the circuit breaker.
With no client waiting, the status was then clean until the next probe, 10 s later.

**Fix.** Each failure has its time, and a success clears only a failure that precedes the start of its own request. The opposite order needs no rule: a late failure of an
early request leaves a report, which the next probe or its recheck clears. No report can stay for good, since the probes go on and each starts later than the last.

**Other places checked.**

| Report | Result |
|---|---|
| Uploads, eviction, writer token, history check | Each runs on one thread, and each pass retries or repeats its failure, so the report lasts as long as the cause |
| Garbage collection | Only the result of a later cycle replaces it |
| The periodic listing | Its failure is logged, and is in the status only until the next pass, about 1 s later. Unchanged: the next listing may be a day away, so a kept report would outlast a short outage by that long. A store that always refuses listings fails the writer token, which is reported |
| A cut response | The next read that gets a status line clears it, as the metric's definition says. A lasting cut is recorded as damage by the scrub that it starts |

**Cost.** An outage that begins during a probe lasts until the next one, 250 ms later.

**A failed attempt.** The first test delayed one fetch and failed another. It passed without the fix and took 10 s longer, probably because both needed one block and shared its download.

**Tests.** `test_a_read_that_precedes_a_failure_does_not_clear_its_report` and `test_a_probe_that_precedes_an_outage_does_not_end_it` in `tests/integration/test_store_outages.py`
delay a response in the proxy. Both fail without the fix. The test that CI failed is unchanged.
