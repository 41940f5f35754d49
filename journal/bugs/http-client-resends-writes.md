# libcurl sent a write again, unmarked

Known from the journal ([repeated-requests.md](../repeated-requests.md)), and reproduced by models that had not written the code, with a load balancer that closes a connection.

## How it showed

`weir push` was reported as rejected, and its delayed first copy then rewound the branch. By reading, `token create` left a valid token that nobody had seen,
`repo delete` deleted a new repository of the same name, and `repo create` or `token revoke` reported a failure after they had succeeded.

## Cause

If a *reused* connection closes before the first byte of a response, libcurl assumes that it was stale, and sends the request on a new one, whatever its method.

## Fix

A request with `is_idempotent = false` is never resent. libcurl calls `CURLOPT_PREREQFUNCTION` before each copy; the callback aborts if the previous copy got no header line.
A proxy's challenge is a response, so authentication still works. The caller sees `unavailable`, and repeats by its own rules or reports an unknown outcome.

It covers pushes, lock changes, every forwarded write, a submit's call to the queue's voter, and every admin request but GET. The same callback tells a request that was never sent from one
that may have arrived. `weir admin` says "may or may not have taken effect" after the latter, unless a status from 300 to 499 has refused it. That includes
a server error after the commit, as of `member add`.

## Rejected

`CURLOPT_FRESH_CONNECT`. It costs a TLS handshake for each push, forwarded write and submit, and the request after a proxy's challenge is on a reused connection again.

## Cost

A connection that really was stale now costs a marked repetition, or an admin command with an unknown outcome. libcurl checks a connection before it reuses it, so that is a race.

Tests: `test_write_outcomes.py`; `tests/cases/faults/resent-weir-push-lands-after-refusal.sh`, `tests/cases/connectors/resent-push-takes-effect-after-rejection.sh`.
