# A review of the last commits of 0.6.0

By a model that had written none of the commits after 9177b363, on two cores at load averages of 140 to 200. [changed-fault-tests.md](changed-fault-tests.md#the-changes-after-9177b363) has the verdicts on tests.

## A submit that left a queue kept its hold of the branch (fixed)

A batch that has lost for 0.5 s holds back plain pushes for three times the duration of its attempt, up to 60 s, and ends the hold when it lands. A slow voter's attempt is long, and loses to the next voter.
With [the new exit from the queue](degraded-voters.md) it then set the hold on every voter, and left. With each sync of the first voter delayed by 5 s, one submit made the next plain push wait 37.8 s, after the fault had ended. That exit now ends the hold.

**A failed test.** An integration test with delayed syncs reached that exit in none of five tries in one run, and took the ordinary one in another: the voter must be degraded when its attempt fails, and not yet when it starts.
`SubmitQueue.ASubmitThatLeavesEndsItsHoldOfTheBranch` uses the simulated log in its place, and fails without the fix.

## Suspicions that did not hold

| Suspicion | Result | How |
|---|---|---|
| A shared report rests on a sync that began before the call | No. The count is read before the lock, and an observation takes its number before it reads the log | Read |
| Every voter refuses a submit | The sender then lands it in its own queue, which it never leaves | Read |
| A submit that leaves a queue lands twice | It leaves only before an attempt, or after one that certainly failed. An uncertain commit throws | Read |
| A client that reaches only a degraded voter is refused for ever | Only its first attempt is conditional. Three syncs succeeded, one of them after a 503, in 13.5 s | Run, behind a proxy |
| A degraded voter's forwarding breaks a version of Git's protocol | Clones with versions 0 and 2 had the tip | Run |
| A stamp of this boot appears without a hash of every file | Only a forced checkout that is no recovery, or one into an empty index, writes it. A submodule's second pass follows a complete first | Read |
| The hash after a boot rewrites converted files, or repeats | Files with CRLF and with a filter driver kept their inodes and times in a workspace of 0.5.0. After a change of the boot id, the first forced sync opened all 30 plain files, and the second none | Run |
| Release 0.5.0 cannot use an index of version 4 | It synced a clone with a profile, and mounted and synced a virtual one. Its mount process writes version 3 again | Run |
| The splits and renames changed logic | No, apart from the phase name that was already restored | The lines that were not moved verbatim, and the changed tokens; the end of the submit's split was not read |
| The prefetch of a slice or a window changes a response, or the batched flush of a revert loses a copy | No cause found | Read |

## Mutations

All patches apply. `forget-submits` (75 violations) and `ignore-version-stamp` (seed 7) are detected. `keep-stalled-slots` missed its trigger with the former `store-hung`, and is detected with the present one.

`skip-rejoin-check` was **not detected** as planned, in two runs. The position file found the rollback, so the voters refused to answer, and the checker reported only `failover` and `recovery`.
The patch now removes that second guard too, and the expected guarantees are unchanged. One run then had 151 violations of `saved`, and 708 of `never_backwards`.

## Leads that were not tried

- With syncs of 5 s, a voter stopped being degraded for 5 s when its first slow sync ended, because the measure is the smaller of the last two.
- Each request that a degraded voter forwards or refuses first asks the other voters for their status. A storm of such requests was not run.
- A batch that ends with an exception leaves its hold to expire.
- On Windows, a revert now flushes each file that it has moved. An editor that shares deletion but not writing may make that fail.
