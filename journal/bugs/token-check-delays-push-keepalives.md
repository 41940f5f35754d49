# With tokens, a push that waited for a quorum got no keepalive

Found by a model that had not written the code, testing the fixes of read barriers and recoveries. No release has the bug.

Stock Git pushed through a proxy with an idle timeout of 4 s while both other voters paused for 7 s. The proxy closed the connection.

**Cause.** Since [a fix of revocation](resumed-voter-accepts-revoked-token.md), a voter took a barrier before it authorized a change, and so before the request was read.
That undid [an earlier fix](push-waits-for-barrier-without-keepalive.md), whose case runs without tokens.

**Fix.** A push is authorized from the recent state, as in 0.4.0. Once it is admitted, and before it changes anything, its handler takes the barrier and checks the token again. That barrier spools the pack and sends keepalives.
The second check ignores an expiry, since the push may have been queued. A submit is a push. The routes for locks, chunks and administration keep the barrier before their handlers.

**Rejected.** Removing the barrier: a revoked token could push again on a machine whose clocks had stopped.

**Cost.** A push whose token is revoked while it is queued is refused. The number of barriers is unchanged.

**Tests.** The cases `push-with-token-gets-no-keepalive` and `stopped-clocks-accept-push-with-revoked-token`.
