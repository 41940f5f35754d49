# A resumed voter accepted a revoked token

Found by a model that had not written the code, testing what Weir assumes of Linux. After a suspension of 20 s, a voter accepted a push with a token that had been revoked meanwhile.

The age of the last read barrier was measured on `CLOCK_MONOTONIC`, which omits a suspension. `AgeTimer` takes the greater of the ages on `CLOCK_BOOTTIME` and on the wall clock. The second covers a hypervisor
that stops both monotonic clocks and then sets the wall clock. A wrong wall clock can only cause one more barrier.

| Other use of a clock | Result |
|---|---|
| The cluster time, for expiry | Runs on `CLOCK_BOOTTIME`, and is sampled again before use when the wall clock has jumped forward. With one voter down, a node whose clock had stood still kept its time for a day; it now follows the other voter |
| A watch's response | Sends no event once it is 10 s old by `AgeTimer`. Read, not tested |
| A host's trust in other hosts | Had its own timer of this kind, and now shares `AgeTimer` |
| The barrier before a submit | Only keeps the request within its window; a wrong age costs a timeout |

A barrier for every request would need no clock, but would put a sync on a majority before each read of an object. So a machine on which every clock stands still keeps a window of 4 s for reads:
the case `stopped-clocks-accept-read-with-revoked-token`, which is expected to fail.

In that window a revoked token could also push, or create another token (known from this entry). A voter now takes a barrier before it grants any request other than a GET that needs `write` or `admin` scope.
For a push, [the handler takes it](token-check-delays-push-keepalives.md). An edge forwards those with the user's token, so it needs none. The cost is one more barrier for each such request; I did not measure it. The case is `stopped-clocks-accept-push-with-revoked-token`.

Tests: the case `resumed-voter-accepts-revoked-token`, and `ClockEstimatorTest.SuspendedNodeCatchesUpWhileAVoterIsDown`.
