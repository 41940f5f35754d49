# One `weir admin ref restore` was applied twice

Found by a model that had not written the code, testing the repair of a trunk behind a relay that loses one response.

## How it showed

The second copy undid the *then* newest change: another user's acknowledged push, or the restoration itself, which put a leaked key back on main. The command exited with 0.

## Cause

The request said "undo the newest change", which is not idempotent, and libcurl sent it twice ([http-client-resends-writes.md](http-client-resends-writes.md)).

## Fix

My first fix only stopped the resend. The command then reported an unknown outcome, the operator ran it again, and that undid the restoration. Honest, and as harmful.

So the command first asks for a plan (the change, the ref's present value and the refs version), and commits that with a nonce, as a push does. It repeats the commit
up to four times. A copy of an update that has been made succeeds and changes nothing, and a refused repetition is finalized. If no copy gets an answer, the error names
the `--change` with which it is safe to run again.

The plan and the commit have a route of their own, because a node of 0.3.0 would ignore new parameters on the old one. After a 404 for the first copy the command uses the old route, once.

## Cost

One more request. A push between the plan and the commit makes the command fail as stale, as it could before within one request.

Tests: `test_write_outcomes.py`; `tests/cases/trunk/repeated-ref-restore-*.sh`.
