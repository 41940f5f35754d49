# Old voters ignored a recovery at a new URL, and a clone at an old URL stopped production

Known from the journal, and reproduced by a model that had not written the code.

Old voters stopped for a later history only if it had kept one of their URLs. So both clusters acknowledged pushes after a recovery at a new URL, and an isolated clone that had kept a URL stopped its original through the bucket.

## Fix

`recover` takes `--replace` or `--clone`, and stores the answer. A replacement adds the replaced voters' URLs to the membership in its bucket tokens, as members with no name. A clone writes an empty membership under
its original's key prefixes, and reads no tokens there. The format is unchanged, so voters of release 0.3.0 obey both. A replacement keeps the first history id, so clients follow it.

With neither option, it is a replacement if the voter has an old URL, or has an old name and lists an old URL. `recover` prints its choice, in the preview too.

My first default counted any old URL in the configuration. That was wrong: `init` lists the existing voters for every new node, and the fault tests make their clone in that way. It would have stopped the original.

Demanding an option was rejected, since it breaks the documented commands. A clone still stops its original's deletions, which protects the objects that they share.

## A recovery with only new URLs and no option

That was still a clone, and the old voters went on when they were started again. `recover` cannot tell: a clone is meant to have no route to its original, so both see silence. The old cluster can, since it knows
whether it was serving. The token now says "may replace", and the old voters decide (`src/server/tier/recovery_monitor.h`).

| When the token first appears, the old cluster | Result |
|---|---|
| Has a quorum, and a voter listed the tokens in the last 15 s | A clone. That voter stores `clones/CLUSTER/VERSION`, so the decision outlasts restarts |
| Is stopped, has no quorum, or has not reached the store | Its voters are suspended, also across restarts, until the token goes or such a record appears |

That rule [suspended healthy clusters](staging-clone-suspends-production.md), and now [uses the quorum between `recover` and the first start](late-first-token-leaves-two-clusters.md).

The record is in the bucket and not in the log, because a suspended voter cannot follow the log. Voters now list the tokens every 5 s instead of every minute, since an original that restarts before it has seen the token is suspended.

| Rejected | Why |
|---|---|
| Always a replacement | The clone of the documents of release 0.3.0 would stop production |
| The recovered voter waits for a new token of the original | Up to a minute with no service, and old voters that start meanwhile look like a serving original |

What remains:

- Old voters that regain their quorum before the recovered voter first starts are a serving original. Only `--replace` says otherwise. Without an object store, nothing connects the two clusters.
- A clone at an old URL with no option is a replacement, and stops its original. It has the same disk and configuration as the recovery of the runbook, so one of the two must need an option, and this default loses no push.
  Letting an old cluster that served during that recovery go on was considered again. A majority that is only cut off from the operator would then serve beside its replacement.
- Old voters that reach neither the recovered voter nor the bucket go on. A conditional write to the bucket for each commit would stop them, but then every outage of the store would stop all pushes.
  The case `old-voters-do-not-learn-of-recovery` shows it, and is expected to fail.

Cost: each voter sends the store one listing for each key prefix every 5 s, and reads each foreign token.

Tests: `test_old_voters_that_reach_only_the_bucket_stop_for_a_replacement`, the two `test_an_undeclared_recovery_*`, and `tests/cases/known/undeclared-replacement-leaves-old-voters-running.sh`.
See also [a replacement that knows no current voter](replace-stops-nobody.md).
