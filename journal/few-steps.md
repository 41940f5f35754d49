# A small push or submit in few sequential steps

## Problem

Through an office's edge, `weir push` made 10 round trips to the voters in turn, and `weir submit` 14. Each request that the edge forwarded cost two, since it first asked a voter whether it was writable,
and each of those on the voter took one or two barriers.

## Changes

The counts are from the code, in round trips between the edge and a voter.

| Change | Saves in a push | In a submit |
|---|---|---|
| The client guesses a small push's objects from the fetched branches, and asks neither of the two `missing` questions | 4 | 4 |
| The edge sends a small push with a nonce at once, with a condition in place of the question | 1 | 1 |
| The report names the landed commit | | 1 |
| On a miss, an edge first waits up to 0.5 s for the tails that it is downloading, where it took a barrier at once. A trace showed this one | | Up to 1 |

On the voter, one barrier now serves the token, the right to submit and the upload, and the batch waits for the sender's position in place of another. With tokens that is 1 barrier where a push had 2 and a submit 4.
[Each barrier is also cheaper](staged-heads.md).

**A push that guessed wrongly** is refused by the closure check, as a push is whose objects were collected meanwhile, and the existing second attempt asks. The limits of 16 commits, 256 objects and 256 KiB keep that cheap.
The cost: a small submit that was refused is sent again whole, and a small push no longer notices and repairs lost ancestors that it does not need.

## Measured

On `tests/support/network`, with TLS and tokens: the least and the median of 4 commands, in seconds. One run, with both releases at the same time on a machine with a load average of 200, so a slope is good to about one round trip.
The changes were not timed one by one.

| | | `weir push` | `weir submit` | The same, replayed | `weir lock` |
|---|---|---|---|---|---|
| An edge at 0 ms | 0.5.0 | 0.27, 0.43 | 0.27, 0.58 | 0.32, 0.64 | 0.27, 0.33 |
| | Now | 0.24, 0.34 | 0.41, 0.59 | 0.43, 0.48 | 0.18, 0.27 |
| At 150 ms | 0.5.0 | 1.22, 1.31 | 1.68, 1.92 | 1.99, 2.34 | 0.36, 0.41 |
| | Now | 0.46, 0.54 | 0.68, 0.92 | 0.90, 1.08 | 0.36, 0.46 |
| Voters 40, 110 and 150 ms apart, beside the first | 0.5.0 | 1.28, 1.76 | 2.21, 2.51 | 2.09, 2.46 | 0.54, 0.86 |
| | Now | 0.38, 0.55 | 0.63, 0.74 | 0.65, 0.76 | 0.31, 0.45 |
| The same, with the middle one down | Now | 0.83, 0.84 | 1.39, 1.55 | 1.48, 1.72 | 0.81, 0.84 |

The last run of 0.5.0 did not end within the script's timeout. By the edge's log a push is now 2 requests that cross the link, a submit 3, and one more if it must fetch a colleague's files. A lock stays at 2.

**A wrong guess.** At 300 ms each forwarded request took 550 ms, with BBR and with Reno, so it was not pacing. By reading, a request that is silent for 250 ms probes its peer, and the answer waits for that probe's round trip. It is not fixed.

## Rejected

| Option | Why not |
|---|---|
| Remember the chosen voter for all forwarded requests | A lock request is never repeated, so a paused voter would make its outcome unknown after 10 s, where the question moves on in 0.5 s |
| Skip the ref listing before a submit | It is what makes an outage a plain refusal, before any write is sent. It would save one more round trip |
| Reuse a request's barrier implicitly, in a thread-local scope | Loops that wait for a sweep or repeat a commit need a new one, and would spin |
| One log entry for a submit's upload and landing | A refused or displaced submit would lose its objects, and the queue's voter would have to fetch uncommitted segments. Not built |

## One outcome

Whether a failed push is a refusal was decided in a dozen places, by an exception type and a flag of the response. `PushOutcome` now holds it, and one `catch` asks. One case changed: a repeated submit with an invalid ref name
is now reported as unknown, which is cautious and true of every other failure before finalization.

## A slow disk

Edges found a slow disk by timing barriers, and `/readyz` by a barrier's 2 s. Neither sees it now. An edge adds the voter's own measurement to its timing. Voters already exchanged those for the leader's handover, so each can tell which are
*degraded* with no new call. The leader's limits (100 ms for 0.75 s) were not reused: a busy machine meets them, and a wrong handover is cheap where a wrong `/readyz` is not.
Running the submit queue on the leader was rejected, since followers know etcd's member id of the leader and not its name, and each election would move the queue.
