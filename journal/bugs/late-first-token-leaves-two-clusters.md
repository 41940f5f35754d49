# A late first token left two clusters

Found by a model that had not written the code, testing undeclared recoveries.

All old voters are down when `recover` runs at a new URL with no option. The recovered voter acknowledges a push while it cannot reach the object store. Old voters boot, and have a quorum before the first token. They recorded a clone, and both clusters went on accepting pushes.

## Cause

The rule asked whether the old cluster had served between `recover` and the first token. That period ended only when the store worked, and the recovered voter served in it. The old voters did not know its end either,
so they inferred it from their own listings, with three conditions and two stored times. [Three](staging-clone-suspends-production.md) [earlier](stale-quorum-sample-records-clone.md) [bugs](quorum-gap-in-store-outage-suspends-production.md) were in that inference.

## Fix

The recovery is a clone if an old voter [passed a read barrier](unserving-voters-record-clone.md) at some time between `recover` and the recovered voter's first start.

- `recover` stores its time in the state, and the first start adds its own before the node listens. That needs no log entry, since no other node has seen this state. Every token carries both times, also after a second recovery.
- Each voter keeps the last 1,000 intervals in which it had a quorum, in `etcd/quorum-intervals`.

The answer is whether an interval overlaps the window. Both are facts from before the recovered cluster's first push, so no later outage, restart or order of listings changes it. Voters of 0.4.0 ignore the times and apply their own rule.

An interval begins with its process if the quorum follows within 10 s. I first meant to count from the first quorum. By reading, an original that is started just before `recover` would then be suspended whenever its election took longer than that of `recover`.

If the window ends in the future, or 0.4.0 wrote the token, a voter needs a quorum ever since its last listing without the token. That has the old weakness, but only for those tokens.

| Rejected | Why |
|---|---|
| Refuse pushes until the first token is stored | A recovery during an outage of the store would not serve. Old voters that boot in that time still record a clone |
| A clone only if the original serves at the moment of `recover` | It suspends an original that was stopped for the copy and started again before its clone |
| A log entry with the time of the first start | A push could be acknowledged before it, and a crash would then move the time |

## What remains

- Old voters that return before the recovered voter first starts are a serving original. No rule can differ, since a clone that is made from a stopped cluster has exactly these events. `old-voters-return-before-recovered-voter.sh` shows it.
- A recovered machine whose clock is behind moves the window into the past. A cluster that served then is taken for an original, as before. A healthy one that has no interval from then is now suspended, which loses nothing.
- An original that is down for the whole window is now suspended even if it returns before a late token.

`--clone` and `--replace` depend on none of this.

Tests: `tests/cases/known/late-first-token-leaves-two-clusters.sh`, and `test_old_voters_that_return_before_a_late_token_are_suspended`, which also restarts the recovered voter.
