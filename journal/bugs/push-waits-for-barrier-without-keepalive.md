# A push got no keepalive while its read barrier waited

Found by a model that had not written the code, testing the fixes of write outcomes. Stock Git pushed 3 MB through a proxy with an idle timeout of 4 s, while both other voters paused for 7 s.
The proxy closed the connection. Release 0.3.0 passed, so a fix had caused this.

## Cause

A node sends keepalives only once it has parsed the whole request. A push takes a read barrier before it reads its pack, and the barrier had come to need the other voters.
The test that replaced the first script paused the voters after the barrier, and so hid the regression.

## Fix

If the barrier takes more than 1 s, or finds a sweep in progress, the node spools the rest of the request into an unnamed file, and then waits on. The pack is still verified against a snapshot from
after the barrier, so no check has changed. A submit's first barrier had the same mistake. Spooling stops at 1 GiB or when the disk is full or fails; the rest is then read from the socket, as before.

Rejected: verifying against the local state first. A node that lags would refuse a pack whose bases it has not applied yet, and could not read the pack again.

Not covered: the barrier that checks a token, when the node has had none for seconds. A node does not spool the body of an unauthenticated request.
A model that had not written the code reproduced that: `push-after-slow-hook-gets-no-keepalive.sh` is expected to fail. Release 0.4.0 fails it too.

An attempt that was not kept admitted a push on a state of any age, and left the decision to `confirm_push_token`. The script passed, also with 3 MB. Through an edge the proxy still closed the push.
And a keepalive needs status 200. By reading, a node that is cut off would then send that to a revoked token, and spool up to 1 GiB for it, for as long as the partition lasts. The promise for revocations matters more than one repeated push.

Cost: such a push is written to disk twice. Other pushes take no further barrier.

Tests: `test_chunked_push_of_a_large_file_gets_keepalives`, whose two new cases fail without the fix, and `tests/cases/connectors/push-waits-for-barrier-without-keepalive.sh`.
