# Stock Git's automatic resend was called rejected, or restored a deleted branch

Found by models that had not written the code, testing load balancers.

## How it showed

A TCP load balancer closed the connection after the commit. Git's libcurl sent the push again. If somebody had pushed on top, Git printed `remote rejected` for a push that had
landed. If somebody had deleted the new branch, it came back.

## Cause

libcurl resends only on a reused connection ([http-client-resends-writes.md](http-client-resends-writes.md)), and Git's push always reused that of the advertisement. The copy has no nonce.

## Fix

Each response of the receive-pack service to a request without a nonce has `Connection: close`: challenges, the advertisement, and the answer to the empty probe before a large push.
The push is then the first request of its connection, and a lost response reaches the user as a cut connection.

## Rejected

- Taking any earlier equal change, or the pack's hash, for a nonce. Creating a branch again after its deletion is a deliberate, byte-identical request.
- A nonce in a redirect of the advertisement. Git prints a warning for each, and `http.followRedirects` may forbid it.

## What remains

`Connection` is a hop-by-hop header. A reverse proxy that ends HTTP keeps its connection to Git open, unless it is configured as in docs/operators/limits.md.

## Cost

One more connection and TLS handshake for each push by stock Git, and two above `http.postBuffer`.

Tests: `test_write_outcomes.py`; `tests/cases/connectors/resent-push-of-stock-git-*.sh`.

## Behind a proxy that keeps connections alive

If somebody had pushed on top, the resend was still called rejected. Now a push without a nonce is answered "may or may not have taken effect" if its old value is stale, and the same identity has made the same update
within the last 10,000 ids of the state. Success would be wrong if that was another push. A first version did this for any rejection, which would have hidden a lock's refusal of a deliberate second push after a restoration.
`test_resent_push_succeeds_and_takes_effect_once` had asserted the rejection; it now asserts this answer, and the rejection of a different stale push. The cost is a scan of those changes for each stale push by stock Git.

A deleted branch still comes back: `resent-push-behind-keepalive-proxy.sh` is expected to fail. The second request equals a deliberate one byte for byte, and Git returns no value that a server chooses, so no fix is known.

## Through an edge, and after an error

A model that had not written the code, testing the fixes of pushes and locks, found two gaps in that check. An edge gives each copy a new nonce, and the check ran only without one. And it saw only rejections,
so a copy that met an error, such as a lost quorum, was answered "unpack failed" although the node's own state had the change. A resent submit had the second fault too.

The check now runs where the report is written, for rejections and for every error, overload included. It reads the node's own state and needs no quorum. A node that generates a nonce says so in `Weir-Generated-Nonce`,
which an older voter ignores. For a submit that fails, the record of landed commits stands for the ref change. The message includes the cause of this copy's failure.

Rejected: checking every push. A nonce of `weir` is the same in all copies, so its refusals are exact already. Calling every failure of stock Git unknown would hide the cause of each plain refusal.

Still called refused: a copy through an edge of 0.4.0 or earlier. The cost is the same scan for a failed push whose old value is stale.

Tests: `resent-push-through-edge-is-rejected.sh`, `resent-push-without-quorum-is-rejected.sh`, `resent-submit-without-quorum-is-rejected.sh`.

## On a node that lacks the first copy

Known from the journal, and then reproduced. A load balancer gave the second copy to a voter that had been paused during the first, and that reached no quorum. Its state had no such change, so Git printed `remote rejected`.

A push takes a read barrier before its checks, and after that the state has each copy that was committed before. So only the failure of that barrier is in doubt. For a push that Git may have resent, `read_refs_for_push` now reports it
as "may or may not have taken effect", with the cause. That covers submits and pushes through an edge too.

By reading, the failures before that barrier are HTTP statuses or side band errors, for which Git prints no rejection: a token's barrier, an edge that finds no voter, and a full queue.
A first copy that is still on its way can land after the second was refused. That is the known issue of late writes behind such a proxy.

**Cost.** Stock Git is told to fetch, where it got a definite refusal, if the quorum is lost between the ref listing and the push. A node cannot tell that request from a resent one. `weir` is not affected.

**Test.** `resent-push-on-lagging-voter-is-rejected.sh`, which fails on 11c93507.

## Open: a first copy outside the window

A model that had not written the code held the resent copy while the branch moved on and another repository got 12,000 tags. Git printed `remote rejected` for a push that had taken effect, since the first copy had left the window of 10,000 ids.
No fix was built. The state indexes only the latest change of a ref, so an unbounded search would read all retained changes for every stale push, which is the usual refusal on a busy branch. An index by ref needs a new table.
The case `resent-push-after-many-ref-changes-is-rejected` is expected to fail.
