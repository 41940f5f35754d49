# A repeated push was reported as rejected, and its first copy took effect later

Found by models that had not written the code, testing overload during a failover.

## How it showed

An edge repeated a push whose voter was paused. The repetition lost its entry in the second voter's queue, and Git printed `remote rejected`. The first
voter resumed and created the branch. `weir` took the report for a final one, pushed again with a new nonce, and exited with 3.

The opposite mistake also occurred: a repetition that was evicted during its upload *was* finalized, and answered with 429. The client's next copy, of a
valid push, got "an earlier copy of the push was refused".

## Cause

Only errors inside `Push::execute` led to `FinalizePush`. Admission, the submit's access check, authentication and the limit of requests for each
identity come before it, and spoke for one copy only. Inside it, overload counted as a verdict.

## Fix

One rule: **a report is about all copies, and an HTTP status about one.**

| Who | What |
|---|---|
| Voter | For a repetition, a failure that cannot finalize (`run_unfinalized_step`), or any overload, is an unknown outcome on side band 3. The push stays open |
| Edge | It remembers whether a voter may have a whole copy that it has not refused with a status from 300 to 499. From then on every failure is an unknown outcome |
| `weir`, the remote helper | `Remote::stream_write` does the same. Its error is then `unavailable`, so the push is never started again under a new nonce |

The status rule needs no cooperation from the code that runs before the handler, nor from a proxy. The client marks a repetition also after a 429,
because an edge of release 0.3.0 passes that on while its first copy is pending.

The edge sends its unknown outcome on side band 3, since Git shows the body of no status. It does not know whether the client has a side band; one that has none fails on the packet too.

## Rejected

Finalizing on overload: it bars the retry that the refusal asks for.

## Cost

A `weir push` that is overloaded until `weir.retryTimeout` now ends with "may or may not have taken effect". Its repetitions get no `Retry-After`, and back off by themselves.

Tests: `test_write_outcomes.py`; `tests/cases/faults/displaced-repeated-*.sh`, `tests/cases/trunk/evicted-repetition-rejects-valid-push.sh`.
