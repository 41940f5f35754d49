# Refusals without a retry hint, and a queue without keepalives

Found by models that had not written the code, testing overload through nginx and Git LFS.

| What happened | Cause | Fix |
|---|---|---|
| A push that lost its queue entry got status 200 and "unpacker error" | Its keepalives had started the response | A push that has arrived whole keeps its entry. The request that would have displaced it is queued beyond the limit, by at most a quarter of it |
| The LFS lock API sent 429 with neither `Retry-After` nor `Weir-Error` | It writes its own JSON errors | It shares the code that sets those headers |
| nginx answered 504 to a fetch in the queue of the class `small` | The request was admitted before it was parsed | A request that has arrived whole is parsed first. If only the pack can follow, a wait starts that section and its keepalives |

A push can still be refused after a keepalive, when its wait for memory times out. That now goes on side band 3, as for a fetch, and `weir` repeats it until its retry timeout. As a report it had meant four attempts and exit code 3.

## What remains

Git's protocol has no keepalive in a ref listing, a negotiation round, the shallow section, or version 0 before its acknowledgments. Those wait in silence.

## Rejected

Sending no keepalive to a queued push, so that it can still get a status. A proxy would cut it.

Tests: `tests/cases/faults/displaced-push-has-no-retry-hint.sh`, `tests/cases/connectors/lfs-overload-refusal-has-no-hint.sh` and `queued-fetch-gets-no-keepalive.sh`.
