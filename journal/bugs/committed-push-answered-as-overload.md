# A committed push was answered with status 429

Found by models that had not written the code, testing proxies and memory limits.

## How it showed

- Stock Git pushed a file of 6 MB whose last HTTP chunk came 8 s late, while another push waited for the slot. The branch moved, and Git got 429.
- Near `RLIMIT_DATA`, an allocation for the report failed after the commit. The client got 429, "the server is out of memory".

## Cause

Refusal was the default meaning of an exception. `receive_push` read the rest of the request *after* the commit, inside the `try` whose handler
refuses, so the eviction of that "stalled upload" became the answer. The HTTP layer turned every `std::bad_alloc` into overload.

## Fix

- The whole request is read before the commit. The pack reader now looks for the end of its input after the trailer, and a push without a pack is
  drained before its admission. Nothing that the client does can fail a push after that.
- `net::Response::may_have_effect` is set once the pack is ingested, and cleared only by a definite refusal. While it is set, the HTTP layer sends any
  exception as `unavailable`, "may or may not have taken effect". If even that allocation fails, the connection is cut, which means the same.

## Other places

A failed allocation in any other write route (locks, pins, admin, forwarding) now has an unknown outcome; the dispatcher sets the flag.
`repo create`, `set-default-branch` and `restore` describe the repository after their commit, which a concurrent erasure could turn into 404.

## Rejected

- Ignoring the errors of the late read only. The push would still hold its slot, and get no keepalive ([chunked-request-never-received.md](chunked-request-never-received.md)).
- A thread-local record of every submit of a request. Lock refusals, finalizations and rejected ref updates are log entries too, so true refusals would have become unknown.

## Cost

A push that runs out of memory between its ingestion and its commit is reported as unknown, although it had no effect.

Tests: `tests/cases/connectors/push-refused-with-429-takes-effect.sh`, `tests/cases/resources/refused-push-takes-effect.sh`.
